#!/usr/bin/env python3
"""A store that `init --recover` creates where `device.db` was deleted counts as restored.

With --control, the whole directory is emptied.
"""

from __future__ import annotations

from support.client import Environment
from support.common import run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    device = network.create_device("Amina")
    device.start().stop()
    for path in device.data_directory.glob("*" if is_control else "*.db*"):
        path.unlink()
    recovery_key = device.recovery_key + "\n"
    credential = network.issue_credential("recovered")
    device.run("init", "--recover", "--name", "Amina", "--network", credential, stdin=recovery_key)
    result = device.start().run("devices", "reset", stdin=recovery_key, check=False)
    if result.returncode == 0:
        return None
    return f"expected a reset on the new device; got {result.stderr.strip()}"


if __name__ == "__main__":
    run_script(check)
