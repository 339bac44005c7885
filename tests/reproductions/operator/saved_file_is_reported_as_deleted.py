#!/usr/bin/env python3
"""`hoska download` says that relays have deleted a file that has just become `saved`.

With --control, the upload resumes within the retention period.
"""

from __future__ import annotations

import json
import os
import time

from support.client import Environment, require, wait_until
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

FILE_SIZE = 16 << 20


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
    time.sleep(5)
    wait_until(lambda: reader.request_json("GET", "/v1/connectivity")["is_caught_up"], "caught up")
    arguments = ("download", group_id, operation["event_id"], environment.allocate_path("map"))
    result = reader.run(*arguments, check=False)
    if result.returncode == 0:
        return None
    time.sleep(10)
    return (
        f"expected the saved file; got exit code {result.returncode}: {result.stderr.strip()}; "
        f"the same command exits with {reader.run(*arguments, check=False).returncode} after 10 s"
    )


if __name__ == "__main__":
    run_script(check)
