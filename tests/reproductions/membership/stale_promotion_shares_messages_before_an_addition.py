#!/usr/bin/env python3
"""A promotion gives a joiner the messages from before anybody added it.

Alice removes the admin Mallory, and then saves a message. Afterwards Mallory's offline device adds
Carol and exports. The offline admin Bob imports that file, promotes Carol, and exports.

With --demote, Alice only demotes Mallory. With --update, Bob promotes nobody and only adds Carol's
newer contact as a member. With --control, Bob changes nothing.
"""

import sys
import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_marks,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)

TEXT = "saved before carol was added"


def run_promotion(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "bob", "mallory", "carol")
    alice, bob, mallory, carol = (create_user(cluster, name).start() for name in names)
    group_id = alice.create_group("group", [])
    alice.add_members(group_id, [bob, mallory], role="admin")
    wait_for_membership([bob, mallory], group_id)
    send_saved(alice, group_id, "first")
    wait_for_text([bob, mallory], group_id, "first")
    for device in (bob, mallory):
        restart_device(device, offline=True)
    members_path = f"/v1/groups/{group_id}/members"
    if "--demote" in sys.argv:
        alice.request_json("PUT", f"{members_path}/{mallory.user_id}/role", {"role": "member"})
    else:
        alice.remove_member(group_id, mallory.user_id)
    time.sleep(3)
    send_saved(alice, group_id, TEXT)
    time.sleep(11)

    mallory.add_members(group_id, [carol])
    lines = mallory.export_lines()
    bob.import_lines(lines)
    wait_until(lambda: carol.user_id in bob.get_member_roles(group_id), "bob has the addition")
    if "--update" in sys.argv:
        link_sibling(cluster, carol, "tablet")
        bob.add_members(group_id, [carol])
    elif not IS_CONTROL:
        bob.request_json("PUT", f"{members_path}/{carol.user_id}/role", {"role": "admin"})
    alice.import_lines(lines + bob.export_lines())
    restart_device(bob)
    wait_until(lambda: get_membership(carol, group_id), "carol has the group", 30)
    is_read = poll_until(lambda: TEXT in get_marks(carol, group_id), 20)
    print(f"carol's membership is {get_membership(carol, group_id)}")
    return {"carol reads it": False}, {"carol reads it": is_read}


run_scenario(run_promotion)
