#!/usr/bin/env python3
"""A removal on one side of a partition permanently marks messages that were saved on the other side
before it.

Requires root. With --control, the partition heals before the removal.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario

GROUP_COUNT = 12  # About half of the groups have two homes on the admin's side.


def run_partition(environment, is_control):
    network = Network(environment, 4)
    admin, target = (network.create_device(name).start() for name in ("admin", "target"))
    target_id = target.get_user_id()
    group_ids = [admin.create_group(f"group {index}", [target]) for index in range(GROUP_COUNT)]
    wait_until(lambda: set(group_ids) <= set(target.get_group_names()), "the target has joined")
    time.sleep(2)
    left, right = [*network.relays[:2], admin], [*network.relays[2:], target]
    heal = network.block_packets([pair for a in left for b in right for pair in ((a, b), (b, a))])
    time.sleep(10)
    for operation_id in [
        target.send_message(group_id, "saved", urgent=True) for group_id in group_ids
    ]:
        target.wait_until_saved(operation_id, 30)
    if is_control:
        heal()
        time.sleep(10)
    admin.request_json("DELETE", f"/v1/users/{target_id}/memberships")
    time.sleep(3)
    if not is_control:
        heal()
    time.sleep(12)
    admin.stop()
    admin.start()
    wait_until(
        lambda: all(admin.get_texts(group_id) for group_id in group_ids),
        "the admin shows every message",
        30,
    )
    time.sleep(8)
    marked_count = sum(
        message["after_removal"] for i in group_ids for message in admin.get_messages(i)
    )
    return (
        f"0 of {GROUP_COUNT} saved messages marked",
        f"{marked_count} of {GROUP_COUNT} saved messages marked",
    )


run_scenario(run_partition)
