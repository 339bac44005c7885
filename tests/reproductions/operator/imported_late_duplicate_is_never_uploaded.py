#!/usr/bin/env python3
"""A member reports an imported late reply as saved although no relay has it."""

from __future__ import annotations

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment, 4)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, member, reader, courier = (
        network.create_device(name).start() for name in ("sender", "member", "reader", "courier")
    )
    group_id = member.create_group("Water", [sender, reader])
    parent_id = member.wait_until_saved(member.send_message(group_id, "question"))["event_id"]
    for device in (sender, reader):
        device.wait_until_joined(group_id)
        require(poll_until(lambda d=device: d.get_texts(group_id), 10), "question is missing")
    sender.stop()
    sequence = sender.start(offline=True).get_status()["sequence"]
    member.send_batch(group_id, [f"message {index}" for index in range(600)])
    member.wait_until_all_saved()
    require(poll_until(lambda: len(reader.get_texts(group_id)) == 601, 10), "reader is behind")
    reader.stop()
    time.sleep(1.5)
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    homes = [relay for relay in network.relays if relay.get_metrics()["expired_events_total"] > 0]
    require(len(homes) == 3, "the messages have not expired on three homes")

    sender.send_message(group_id, "answer", parent=parent_id)
    export_path = environment.allocate_path("export.ndjson")
    sender.run("export", export_path, "--after", sequence)
    sender.stop()
    for relay in homes[:2]:
        relay.stop()
    time.sleep(5)
    if not is_control:
        # The stand-in lacks the expired parent, so it delivers the reply without storing it.
        courier.run("import", export_path)
        require(poll_until(lambda: "answer" in member.get_texts(group_id), 30), "no delivery")
    for relay in homes[:2]:
        relay.start()
    network.wait_until_ready()
    member.run("import", export_path)
    if not poll_until(lambda: member.get_status()["unsaved_imports"] == 0, 40):
        return f"expected unsaved_imports 0, got {member.get_status()}"
    saved_count = member.get_status()["saved_imports"]

    reader.start()
    if poll_until(lambda: "answer" in reader.get_texts(group_id), 30):
        return None
    missed_count = reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]
    return (
        f"expected the reply after unsaved_imports 0 and saved_imports {saved_count}, "
        f"got no reply in 30 s and missed_count {missed_count}"
    )


if __name__ == "__main__":
    run_script(check)
