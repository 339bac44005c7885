#!/usr/bin/env python3
"""A later joiner cannot send, although a former member who has the announced key is connected.

The admin Bob is offline. Alice adds Carol as an admin and leaves, and Carol adds Dave. Bob removes
Mallory, leaves and exports. A courier saves the file, and Bob never connects again. Dave sends.

With --leave, Carol has left the group to Dave before the file is saved.
With --link, the sender is a device that Carol has linked after Alice's leave.
With --control, the sender joins before Alice leaves.
"""

import sys
import time

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    leave_group,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_handover(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "bob", "mallory", "carol", "courier")
    alice, bob, mallory, carol, courier = (create_user(cluster, name).start() for name in names)
    group_id = alice.create_group("group", [mallory])
    alice.add_members(group_id, [bob], role="admin")
    wait_for_membership([bob], group_id)
    send_saved(alice, group_id, "first")
    wait_for_text([bob], group_id, "first")
    restart_device(bob, offline=True)
    alice.add_members(group_id, [carol], role="admin")
    wait_for_membership([carol], group_id)

    def leave_and_wait(leaver: Device, member: Device) -> None:
        leave_group(leaver, group_id)
        wait_until(
            lambda: leaver.user_id not in member.get_member_roles(group_id),
            f"{leaver.name} has left",
        )
        wait_for_uploads(leaver)

    if not IS_CONTROL:
        leave_and_wait(alice, carol)
    if "--link" in sys.argv:
        sender = link_sibling(cluster, carol, "tablet")
    else:
        sender = create_user(cluster, "dave").start()
        carol.add_members(group_id, [sender], role="admin")
    wait_for_membership([sender], group_id)
    send_saved(sender, group_id, "second")
    if IS_CONTROL:
        leave_and_wait(alice, carol)
    if "--leave" in sys.argv:
        leave_and_wait(carol, sender)
    time.sleep(3)

    bob.remove_member(group_id, mallory.user_id)
    leave_group(bob, group_id)
    courier.import_lines(bob.export_lines())
    wait_until(lambda: courier.get_status()["unsaved_imports"] == 0, "the file is saved", 30)
    bob.stop()
    time.sleep(5)
    operation_id = sender.send_message(group_id, "help")
    poll_until(lambda: sender.get_operation(operation_id)["state"] == "saved", 40)
    operation = sender.get_operation(operation_id)
    print(operation)
    return "saved", operation["state"]


run_scenario(run_handover)
