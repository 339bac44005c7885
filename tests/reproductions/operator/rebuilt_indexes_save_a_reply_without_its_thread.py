#!/usr/bin/env python3
"""After two index rebuilds, a reply is `saved` although no relay has the top of its thread."""

from __future__ import annotations

import json
import os
import time
from pathlib import Path

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

# Together they exceed one log file of 64 MiB.
FILE_COUNT, FILE_SIZE = 5, 14 << 20


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()

    def send_text(text: str, **fields: str) -> str:
        return sender.wait_until_saved(sender.send_message(group_id, text, **fields))["event_id"]

    question_id = send_text("question")
    for _ in range(FILE_COUNT):
        path = f"/v1/groups/{group_id}/files?name=map.bin"
        with sender.open_response("POST", path, os.urandom(FILE_SIZE)) as response:
            sender.wait_until_saved(json.loads(response.read())["operation_id"], 60)
    answer_id = send_text("answer", parent=question_id)
    sender.send_batch(group_id, [f"message {index}" for index in range(600)])
    sender.wait_until_all_saved()
    time.sleep(2)
    sender.stop()
    log_paths = [min((relay.data_directory / "log").iterdir()) for relay in network.relays]
    clock.advance_hours(31 * 24)
    require(poll_until(lambda: not any(map(Path.exists, log_paths)), 30), "no log file is deleted")
    network.wait_until_ready()

    for relay in network.relays[: 0 if is_control else 2]:
        relay.stop()
        (relay.data_directory / "rebuild-index").touch()
        relay.start()
        network.wait_until_ready()

    sender.start()
    send_text("new reply", parent=answer_id)
    time.sleep(15)
    sender.stop()
    reader.start()
    if poll_until(lambda: "new reply" in reader.get_texts(group_id), 30):
        return None
    counts = [relay.get_metrics()["under_replicated_partitions"] for relay in network.relays]
    return (
        "expected the saved reply at the reader; got no reply in 30 s, "
        f"{reader.get_status()['held']} held events, and under-replicated partitions {counts}"
    )


if __name__ == "__main__":
    run_script(check)
