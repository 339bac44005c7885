#!/usr/bin/env python3
"""An admin's offline demotion of itself drops a member whose addition was saved before it.

Bob's phone is offline. His laptop adds Carol offline, exports, and then connects. Carol joins and
saves a message. Later the phone gives up the admin role and connects.

With --control, the laptop does not export.
"""

import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_marks,
    link_sibling,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)

TEXT = "saved before the demotion"


def run_demotion(cluster: Cluster) -> tuple[object, object]:
    alice, laptop, carol = (
        create_user(cluster, name).start() for name in ("alice", "bob", "carol")
    )
    phone = link_sibling(cluster, laptop, "phone")
    group_id = alice.create_group("group", [])
    alice.add_members(group_id, [laptop], role="admin")
    send_saved(alice, group_id, "first")
    wait_for_membership([laptop, phone], group_id)
    wait_for_text([laptop, phone], group_id, "first")
    wait_for_uploads(laptop, phone)
    phone.stop()
    restart_device(laptop, offline=True).add_members(group_id, [carol])
    if not IS_CONTROL:
        laptop.export_lines()
    restart_device(laptop)
    wait_for_membership([carol], group_id)
    send_saved(carol, group_id, TEXT)
    wait_for_text([alice, laptop], group_id, TEXT)
    wait_for_uploads(laptop)
    time.sleep(11)

    path = f"/v1/groups/{group_id}/members/{phone.user_id}/role"
    phone.start(offline=True).request_json("PUT", path, {"role": "member"})
    restart_device(phone)
    wait_until(
        lambda: alice.get_member_roles(group_id)[phone.user_id] == "member",
        "alice has the demotion",
    )
    time.sleep(20)
    actual = {
        "carol": get_membership(carol, group_id),
        "is_marked": get_marks(alice, group_id)[TEXT],
    }
    return {"carol": "member", "is_marked": False}, actual


run_scenario(run_demotion)
