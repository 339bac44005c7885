#!/usr/bin/env python3
"""A connected removal marks all saved messages of a sender whose urgent messages overtook 16 or
more others.

With --control, 10 urgent messages overtake instead of 20.
"""

import time

from support.client import Cluster, require, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)

URGENT_COUNT = 10 if IS_CONTROL else 20
HISTORY = [f"history {index}" for index in range(5)]


def run_removal(cluster: Cluster) -> tuple[object, object]:
    admin, sender, member = (
        create_user(cluster, name).start() for name in ("admin", "sender", "member")
    )
    group_id = admin.create_group("group", [sender, member])
    wait_for_membership([sender, member], group_id)
    for text in HISTORY:
        send_saved(sender, group_id, text)

    # The backlog only makes the upload long enough to interrupt on loopback.
    restart_device(sender, offline=True)
    for _ in range(4):
        sender.send_batch(group_id, ["x" * 60_000] * 400)
    ordinary_ids, urgent_ids = [], []
    for index in range(URGENT_COUNT):
        ordinary_ids.append(sender.send_message(group_id, f"ordinary {index}"))
        urgent_ids.append(sender.send_message(group_id, f"urgent {index}", urgent=True))
    sender.export_lines()  # Seals the drafts. The result is discarded.

    restart_device(sender)
    wait_until(
        lambda: sender.get_operation(urgent_ids[-1])["state"] == "saved",
        "urgent messages are saved",
        30,
        0.005,
    )
    sender.process.kill()
    wait_for_text([admin, member], group_id, f"urgent {URGENT_COUNT - 1}", 30)
    time.sleep(3)
    require(
        "ordinary 0" not in get_marks(admin, group_id), "the backlog was uploaded before the kill"
    )

    admin.remove_member(group_id, sender.user_id)
    wait_until(
        lambda: sender.user_id not in member.get_member_roles(group_id), "member has the removal"
    )

    def list_marked() -> list[str]:
        marks = get_marks(member, group_id)
        return [
            text
            for text, is_marked in marks.items()
            if is_marked and text.startswith(("history", "urgent"))
        ]

    poll_until(list_marked, 15)
    return {"marked": []}, {"marked": list_marked()}


run_scenario(run_removal)
