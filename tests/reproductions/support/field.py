"""Shared code of the reproduction scripts in this directory."""

from __future__ import annotations

import json
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from support.client import Cluster, ContractError, Device, Environment, HttpError, wait_until
from support.common import BINARY, get_membership


def run_cli(
    device: Device, *arguments: object, stdin: str = "", check: bool = True
) -> subprocess.CompletedProcess:
    """Run a `hoska` command on the data directory of `device`."""
    command = [
        device.environment.binary,
        *map(str, arguments),
        "--data-dir",
        str(device.data_directory),
    ]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=90)
    if check and result.returncode != 0:
        raise ContractError(
            f"hoska {arguments[0]} exited with code {result.returncode}: {result.stderr[-300:]}"
        )
    return result


def create_user(cluster: Cluster, name: str) -> tuple[Device, str]:
    """Return a stopped device of a new user, and that user's recovery key."""
    device = Device(cluster.environment, name)
    output = run_cli(device, "--json", "init", "--network", cluster.network, "--name", name).stdout
    return device, json.loads(output)["recovery_key"]


def create_backup(device: Device) -> Path:
    backup_directory = device.environment.allocate_path("backup")
    run_cli(device, "backup", backup_directory)
    return backup_directory


def restore_backup(environment: Environment, backup_directory: Path, recovery_key: str) -> Device:
    device = Device(environment, "restored")
    run_cli(device, "restore", backup_directory, stdin=recovery_key + "\n")
    return device


def get_texts(device: Device, group_id: str) -> list[str]:
    """Return the texts in display order, or an empty list if the device does not list the group."""
    try:
        return [message["text"] for message in device.get_messages(group_id)]
    except HttpError as error:
        if error.status == 404:
            return []
        raise


def send_saved(device: Device, group_id: str, text: str, **fields: object) -> str:
    """Send a message, wait until it is saved, and return its event ID."""
    return device.wait_until_saved(device.send_message(group_id, text, **fields), 20)["event_id"]


def wait_until_member(device: Device, group_id: str) -> None:
    wait_until(
        lambda: get_membership(device, group_id) == "member", f"{device.name} is a member", 20
    )


def wait_until_shown(device: Device, group_id: str, text: str) -> None:
    wait_until(lambda: text in get_texts(device, group_id), f"{device.name} shows {text!r}", 20)


def wait_until_uploaded(device: Device) -> None:
    wait_until(
        lambda: device.get_status()["unsaved"] == 0, f"{device.name} has no unsaved event", 20
    )


def poll_condition(condition: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `condition` becomes truthy within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def run_scenario(scenario: Callable[[Environment], tuple[object, object]]) -> None:
    """Exit with 0 if the scenario's expected and actual values are equal, 1 if not, and 2 if its
    set-up fails.
    """
    try:
        with Environment(BINARY) as environment:
            expected, actual = scenario(environment)
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected {expected}; got {actual}")
    sys.exit(0 if expected == actual else 1)
