#!/usr/bin/env python3
"""A file whose upload resumes after the retention period is `saved` without its first chunks."""

from __future__ import annotations

import json
import os
import time

from support.client import Environment, HttpError, require, wait_until
from support.common import RelayClock, poll_until, run_script
from support.operator import Network, UpgradableDevice

FILE_SIZE = 16 << 20


def download_file(device: UpgradableDevice, path: str, timeout_s: float) -> bytes | str:
    """Return the file, or the last other response within `timeout_s`."""
    deadline, result = time.monotonic() + timeout_s, ""
    while time.monotonic() < deadline:
        try:
            with device.open_response("GET", path) as response:
                body = response.read()
                if response.status == 200:
                    return body
                result = f"status {response.status}: {body.decode()}"
        except HttpError as error:
            result = f"status {error.status}: {error.body.decode()}"
        time.sleep(0.2)
    return result


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    sender.wait_until_all_saved()

    content = os.urandom(FILE_SIZE)
    path = f"/v1/groups/{group_id}/files?name=map.bin&text=map"
    with sender.open_response("POST", path, content) as response:
        operation_id = json.loads(response.read())["operation_id"]
    wait_until(
        lambda: network.relays[0].get_status()["stored_bytes"] > FILE_SIZE / 2,
        "half of the file is uploaded",
        30,
        0.001,
    )
    sender.stop()
    require(sender.start(offline=True).get_operation(operation_id)["state"] == "sealed", "too late")

    reader.send_batch(group_id, [f"message {index}" for index in range(600)])
    reader.wait_until_all_saved()
    time.sleep(1.5)
    reader.stop()
    clock.advance_hours((20 if is_control else 31) * 24)
    time.sleep(3)
    network.wait_until_ready()

    sender.stop()
    sender.start()
    if not poll_until(lambda: sender.get_operation(operation_id)["state"] == "saved", 30):
        return f"expected `saved`, got {sender.get_operation(operation_id)}"
    operation = sender.get_operation(operation_id)
    sender.process.kill()

    reader.start()
    path = f"/v1/groups/{group_id}/messages/{operation['event_id']}/attachment"
    result = download_file(reader, path, 20)
    if result != content:
        return f"expected the file that has just become `saved`, got {result[:300]!r}"
    return None


if __name__ == "__main__":
    run_script(check)
