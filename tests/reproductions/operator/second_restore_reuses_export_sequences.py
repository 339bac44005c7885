#!/usr/bin/env python3
"""After a second restore with a clock that is behind, `export --after` omits new messages."""

from __future__ import annotations

import os
import re
import shutil

from support.client import Environment, require
from support.common import run_command, run_script
from support.operator import Network, UpgradableDevice


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment)
    sender, reader = network.create_device("sender"), network.create_device("reader")
    sender.run("group", "create", "Water", reader.run("me", "--contact").stdout.strip())
    backup_path = environment.allocate_path("backup")
    sender.run("backup", backup_path)

    def restore_backup(clock_offset: str) -> None:
        shutil.rmtree(sender.data_directory)
        arguments = ["restore", backup_path, "--data-dir", sender.data_directory]
        key = sender.recovery_key + "\n"
        run_command("faketime", "-f", clock_offset, sender.binary, *arguments, stdin=key)

    def transfer_events(source: UpgradableDevice, after: int) -> int | None:
        """Return the next `after`, or None if the export refuses this one."""
        path = environment.allocate_path("export.ndjson")
        result = source.run("export", path, "--after", after, check=False)
        if result.returncode != 0:
            return None
        print((result.stdout + result.stderr).strip())
        reader.run("import", path, check=False)
        match = re.search(r"--after (\d+)", result.stdout + result.stderr)
        require(match, "the export names no sequence")
        return int(match[1])

    os.environ["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
    restore_backup("+0d")
    sender.run("send", "Water", "first")
    sequence = transfer_events(sender, 0)
    require(sequence, "the first export has failed")

    restore_backup("+1d" if is_control else "-1d")
    sender.run("send", "Water", "second")
    sequence = transfer_events(sender, sequence)
    if sequence is None:
        return None
    sender.run("send", "Water", "third")
    transfer_events(sender, sequence)
    texts = re.findall("first|second|third", reader.run("read", "Water").stdout)
    if sorted(texts) != ["first", "second", "third"]:
        return f"expected first, second and third, or a refused export; got {texts}"
    return None


if __name__ == "__main__":
    run_script(check)
