#!/usr/bin/env python3
"""A file that relays of an earlier release have deleted stays at status 202 for good.

With --control, the relays delete it after their upgrade.
"""

from __future__ import annotations

import json
import os
import time

from support.client import Environment, HttpError, wait_until
from support.common import RelayClock, get_binary, poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    clock = RelayClock(environment)
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY"))
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    path = f"/v1/groups/{group_id}/files?name=map.bin&text=map"
    with sender.open_response("POST", path, os.urandom(200_000)) as response:
        event_id = sender.wait_until_saved(json.loads(response.read())["operation_id"])["event_id"]
    sender.send_batch(group_id, [f"message {index}" for index in range(600)])
    sender.wait_until_all_saved()
    wait_until(lambda: len(reader.get_texts(group_id)) == 601, "the reader has every message")
    time.sleep(1.5)
    sender.stop()
    reader.stop()

    def expire_file() -> None:
        clock.advance_hours(31 * 24)
        wait_until(
            lambda: all(relay.get_metrics()["expired_events_total"] for relay in network.relays),
            "every relay has deleted events",
        )
        time.sleep(3)

    if not is_control:
        expire_file()
    for relay in network.relays:
        relay.stop()
    network.binary = reader.binary = environment.binary
    network.start()
    if is_control:
        expire_file()
    reader.start()

    def get_attachment_status() -> int:
        path = f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        try:
            with reader.open_response("GET", path) as response:
                return response.status
        except HttpError as error:
            return error.status

    if poll_until(lambda: get_attachment_status() != 202, 30):
        return None
    return "expected the error that relays have deleted the file; got status 202 for 30 s"


if __name__ == "__main__":
    run_script(check)
