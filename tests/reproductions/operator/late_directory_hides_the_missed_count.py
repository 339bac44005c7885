#!/usr/bin/env python3
"""A device that learns of retention after its first comparison reports no missed messages."""

from __future__ import annotations

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 600
REVOCATION_COUNT = 2000


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start()
    sender, admin, reader = (
        network.create_device(name).start() for name in ("sender", "admin", "reader")
    )
    group_id = admin.create_group("Water", [sender, reader])
    sender.wait_until_joined(group_id)
    reader.wait_until_joined(group_id)
    sender_id = sender.get_user_id()
    admin.wait_until_all_saved()
    admin.stop()
    sender.wait_until_saved(sender.send_message(group_id, "saved long before the removal"))
    sender.stop()
    reader.send_batch(group_id, [f"message {index}" for index in range(1, MESSAGE_COUNT)])
    reader.wait_until_all_saved()

    for index in range(0 if is_control else REVOCATION_COUNT):
        network.run("revoke-credential", "--unlisted", f"{index + 1:064x}")
    network.run("set-retention", "--days", 30)
    network.run("publish")
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    require(
        all(relay.get_metrics()["expired_events_total"] > 0 for relay in network.relays),
        "nothing has expired",
    )

    def get_counts() -> tuple[int, int]:
        group = admin.request_json("GET", f"/v1/groups/{group_id}")
        return len(admin.get_texts(group_id)), group["missed_count"]

    admin.start()
    if poll_until(lambda: sum(get_counts()) == MESSAGE_COUNT, 30):
        return None
    shown_count, missed_count = get_counts()
    admin.remove_member(group_id, sender_id)
    is_marked = poll_until(
        lambda: any(it["after_removal"] for it in reader.get_messages(group_id)), 10
    )
    return (
        f"expected missed_count {MESSAGE_COUNT - shown_count} with {shown_count} of "
        f"{MESSAGE_COUNT} messages, got {missed_count} after 30 s; "
        f"a removal then marks a saved message: {is_marked}"
    )


if __name__ == "__main__":
    run_script(check)
