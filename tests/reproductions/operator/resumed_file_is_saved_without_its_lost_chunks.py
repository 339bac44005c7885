#!/usr/bin/env python3
"""A file whose upload resumes after its relays have lost their disks is `saved` incomplete.

With --control, the disks are replaced one at a time.
"""

from __future__ import annotations

import json
import os
import shutil
import time

from resumed_file_is_saved_without_its_expired_chunks import FILE_SIZE, download_file

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment)
    configs = [relay.config_file.read_text().partition("[limits]")[0] for relay in network.relays]
    for relay, config in zip(network.relays, configs, strict=True):
        relay.config_file.write_text(f"{config}\n[limits]\nmax_stored_bytes = {FILE_SIZE // 2}\n")
    network.start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    sender.wait_until_all_saved()

    content = b"data" + os.urandom(FILE_SIZE - 4)
    path = f"/v1/groups/{group_id}/files?name=map.bin&text=map"
    with sender.open_response("POST", path, content) as response:
        operation_id = json.loads(response.read())["operation_id"]
    wait_until(
        lambda: all(relay.get_status()["is_full"] for relay in network.relays),
        "half of the file is uploaded",
        60,
    )
    time.sleep(1)
    require(sender.get_operation(operation_id)["state"] == "sealed", "the upload has ended")
    sender.stop()
    reader.stop()

    for relay, config in zip(network.relays, configs, strict=True):
        relay.stop()
        relay.config_file.write_text(config)
    for relays in [[relay] for relay in network.relays] if is_control else [network.relays]:
        for relay in network.relays:
            relay.stop()
        for relay in relays:
            shutil.rmtree(relay.data_directory)
        network.start()

    sender.start()
    if not poll_until(lambda: sender.get_operation(operation_id)["state"] == "saved", 60):
        return f"expected `saved`; got {sender.get_operation(operation_id)}"
    event_id = sender.get_operation(operation_id)["event_id"]
    sender.process.kill()

    path = f"/v1/groups/{group_id}/messages/{event_id}/attachment"
    result = download_file(reader.start(), path, 15)
    if result != content:
        return f"expected the file that has just become `saved`; got {result[:300]!r}"
    return None


if __name__ == "__main__":
    run_script(check)
