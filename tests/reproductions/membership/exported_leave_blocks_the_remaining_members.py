#!/usr/bin/env python3
"""An exported leave blocks every remaining member, although all of them are connected.

The admin Bob is offline. Alice adds Carol as an admin and Dave, and leaves. Bob removes Mallory,
sends a last message, leaves and exports. A courier saves the file, and Bob never connects again.
Carol and Dave send.

With --control, Alice stays.
"""

import time

from support.client import Cluster, HttpError, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    leave_group,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)


def run_handover(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "bob", "mallory", "carol", "dave", "courier")
    alice, bob, mallory, carol, dave, courier = (
        create_user(cluster, name).start() for name in names
    )
    group_id = alice.create_group("group", [mallory])
    alice.add_members(group_id, [bob], role="admin")
    wait_for_membership([bob], group_id)
    send_saved(alice, group_id, "first")
    wait_for_text([bob], group_id, "first")
    restart_device(bob, offline=True)
    alice.add_members(group_id, [carol], role="admin")
    alice.add_members(group_id, [dave])
    wait_for_membership([carol, dave], group_id)
    if not IS_CONTROL:
        leave_group(alice, group_id)
        wait_until(lambda: alice.user_id not in carol.get_member_roles(group_id), "alice has left")
    send_saved(carol, group_id, "second")
    time.sleep(3)

    bob.remove_member(group_id, mallory.user_id)
    bob.send_message(group_id, "last from bob")
    leave_group(bob, group_id)
    courier.import_lines(bob.export_lines())
    wait_until(lambda: courier.get_status()["unsaved_imports"] == 0, "the file is saved", 30)
    bob.stop()
    time.sleep(5)
    operations = [(device, device.send_message(group_id, "help")) for device in (carol, dave)]

    def get_states() -> list[str]:
        return [device.get_operation(operation_id)["state"] for device, operation_id in operations]

    # A removal of the announcer is the documented response.
    if not poll_until(lambda: get_states() == ["saved"] * 2, 20):
        try:
            carol.remove_member(group_id, bob.user_id)
        except HttpError as error:
            print(error)
        poll_until(lambda: get_states() == ["saved"] * 2, 20)
    return ["saved"] * 2, get_states()


run_scenario(run_handover)
