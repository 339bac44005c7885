#!/usr/bin/env python3
"""A restored file draft fails, with the advice to resend it, although an earlier release saved it.

With --control, the current release sends the file.
"""

from __future__ import annotations

import json
import os

from support.client import Environment, wait_until
from support.common import get_binary, poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    old_binary = environment.binary if is_control else get_binary("HOSKA_V3_BINARY")
    network = Network(environment, binary=old_binary).start()
    phone = network.create_device("phone").start()
    group_id = phone.create_group("Water", [])
    phone.wait_until_all_saved()
    phone.stop()
    phone.start(offline=True)
    path = f"/v1/groups/{group_id}/files?name=list.bin&text=list"
    with phone.open_response("POST", path, b"data" + os.urandom(100_000)) as response:
        operation_id = json.loads(response.read())["operation_id"]
    phone.stop()
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.start().wait_until_saved(operation_id)
    for process in (phone, *network.relays):
        process.stop()

    network.binary = phone.binary = environment.binary
    network.start()
    phone.data_directory = environment.allocate_path("restored")
    phone.run("restore", backup_directory, stdin=phone.recovery_key)
    phone.start()
    wait_until(lambda: "list" in phone.get_texts(group_id), "the message has arrived", 20)
    if poll_until(lambda: phone.get_operation(operation_id)["state"] == "saved", 15):
        return None
    operation = phone.get_operation(operation_id)
    return f"expected `saved`; got `{operation['state']}`: {operation['error']}"


if __name__ == "__main__":
    run_script(check)
