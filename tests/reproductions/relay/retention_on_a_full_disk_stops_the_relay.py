#!/usr/bin/env python3
"""A relay whose disk has no free block must keep running and answering when retention is set.

Requires `unshare`. The relay's data directory is a tmpfs in a private mount namespace.
"""

import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from support.client import Environment, wait_until
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    create_group,
    create_offline_member,
    get_relay_status,
    restart_relay,
    run_operator_command,
    wait_for_texts,
)

MESSAGE_COUNT = 5500
SINGLE_MESSAGE_COUNT = 100
RESTART_COUNT = 3


def fill_disk(directory: Path) -> None:
    with suppress(OSError), (directory / "other-program").open("ab", buffering=0) as file:
        for _ in range(1024):
            file.write(bytes(1 << 20))


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    relay, *others = cluster.relays
    relay.erase_data()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=300m", "none", relay.data_directory], check=True
    )
    try:
        restart_relay(relay)
        bob, bob_contact = create_offline_member(cluster, "bob")
        alice = cluster.create_device("alice").start()
        group_id = create_group(alice, [bob_contact])
        texts = [f"message {index}" for index in range(MESSAGE_COUNT)]
        alice.send_batch(group_id, texts[:-SINGLE_MESSAGE_COUNT])
        # Small commits leave rows of the index in memory.
        for text in texts[-SINGLE_MESSAGE_COUNT:]:
            alice.wait_until_saved(alice.send_message(group_id, text), 60)
        alice.process.kill()
        time.sleep(3)
        fill_disk(relay.data_directory)
        wait_until(
            lambda: " full: " in get_relay_status(cluster, relay), "the relay reports full", 10, 0.3
        )

        # The runbook's remedy for `storage is full`.
        for arguments in () if IS_CONTROL else (["set-retention", "--days", "30"], ["publish"]):
            run_operator_command(cluster, "network", *arguments)
        exit_count = 0
        for _ in range(1 + RESTART_COUNT):
            if relay.process.wait_for_exit(5):
                exit_count += 1
                relay.restart()
        for other in others:
            other.process.kill()
        missing_texts = wait_for_texts(bob.start(), group_id, texts, 15)
        print((environment.root / "relays.log").read_text().splitlines()[-1])
    finally:
        relay.process.kill()
        subprocess.run(["umount", relay.data_directory])
    return exit_count == 0 and not missing_texts, (
        f"expected 0 exits and {MESSAGE_COUNT} messages from the full relay; "
        f"got {exit_count} exits and {MESSAGE_COUNT - len(missing_texts)} messages"
    )


if "HOSKA_HAS_MOUNT_NAMESPACE" not in os.environ:
    os.environ["HOSKA_HAS_MOUNT_NAMESPACE"] = "1"
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvp(
        "unshare", ["unshare", *options, "--propagation", "private", sys.executable, *sys.argv]
    )
run_scenario(run)
