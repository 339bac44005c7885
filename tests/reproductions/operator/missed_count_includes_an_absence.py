#!/usr/bin/env python3
"""`missed_count` must not count expired messages from a time in which the user was removed.

With --control, nobody sends during the absence.
"""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 20


def check_missed_count(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    admin, reader, joiner = (
        network.create_device(name).start() for name in ("admin", "reader", "joiner")
    )
    group_id = admin.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    admin.send_message(group_id, "before")
    require(poll_until(lambda: reader.get_texts(group_id), 10), "the first message is missing")
    admin.remove_member(group_id, reader.get_user_id())
    if not is_control:
        admin.send_batch(group_id, [f"absent {index}" for index in range(MESSAGE_COUNT)])
    admin.add_members(group_id, [joiner])  # Any rotation ends the epoch.
    admin.wait_until_all_saved()
    time.sleep(1.5)
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    expired_counts = [relay.get_metrics()["expired_events_total"] for relay in network.relays]
    require(all(expired_counts), "nothing has expired")

    admin.add_members(group_id, [reader])
    admin.send_message(group_id, "after")
    require(
        poll_until(lambda: reader.get_texts(group_id) == ["before", "after"], 30),
        "the reader lacks a message from its memberships",
    )
    time.sleep(8)
    missed_count = reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]
    return f"expected: missed_count 0; got: {missed_count}" if missed_count else None


if __name__ == "__main__":
    run_script(check_missed_count)
