#!/usr/bin/env python3
"""A connected removal marks a saved message if over 256 keys are concurrent with the remover's
grant.

With --control, the group rotates about 50 times instead of about 270 while the creator is offline.
"""

import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)

BATCH_COUNT = 2 if IS_CONTROL else 11
BATCH_LENGTH = 10_000


def run_removal(cluster: Cluster) -> tuple[object, object]:
    creator, sender, target, remover = (
        create_user(cluster, name).start() for name in ("creator", "sender", "target", "remover")
    )
    group_id = creator.create_group("group", [sender, target])
    wait_for_membership([sender, target], group_id)
    wait_for_uploads(creator)
    restart_device(creator, offline=True)

    # Two rotations put the target's message at an epoch that is not below that of the later grant.
    sender.wait_until_saved(sender.send_batch(group_id, ["."] * 1200)[-1], 30)
    send_saved(sender, group_id, "rotated")
    wait_for_text([target], group_id, "rotated")
    event_id = send_saved(target, group_id, "saved before the removal")
    target.stop()
    for _ in range(BATCH_COUNT):
        operation_ids = sender.send_batch(group_id, ["."] * BATCH_LENGTH)
    sender.wait_until_saved(operation_ids[-1], 90)

    creator.add_members(group_id, [remover], role="admin")
    restart_device(creator)
    wait_for_membership([remover], group_id, timeout_s=60)
    send_saved(creator, group_id, "merged")
    wait_until(
        lambda: remover.request_json("GET", "/v1/connectivity")["is_caught_up"],
        "remover is caught up",
        60,
    )
    time.sleep(5)
    remover.remove_member(group_id, target.user_id)
    wait_until(
        lambda: target.user_id not in sender.get_member_roles(group_id),
        "sender has the removal",
        30,
    )

    def is_marked() -> bool:
        return sender.request_json("GET", f"/v1/groups/{group_id}/messages/{event_id}")[
            "after_removal"
        ]

    return {"after_removal": False}, {"after_removal": poll_until(is_marked, 15)}


run_scenario(run_removal)
