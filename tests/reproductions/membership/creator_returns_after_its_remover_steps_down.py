#!/usr/bin/env python3
"""A removed creator returns for good, and reads new messages, once its remover has left.

Alice's offline laptop knows Bob as an admin. She steps down on her phone, Bob removes her, and Bob
later leaves the group to Carol. The laptop then revokes the phone, exports, and connects.

With --demote, Bob only gives up the admin role.
With --control, Bob stays an admin.
"""

import sys
import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    leave_group,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)


def run_handover(cluster: Cluster) -> tuple[object, object]:
    laptop, bob, carol = (create_user(cluster, name).start() for name in ("alice", "bob", "carol"))
    phone = link_sibling(cluster, laptop, "phone")
    group_id = laptop.create_group("group", [])
    laptop.add_members(group_id, [bob, carol], role="admin")
    wait_for_membership([bob, carol, phone], group_id)
    send_saved(bob, group_id, "first")
    wait_for_text([laptop, phone, carol], group_id, "first")
    restart_device(laptop, offline=True)

    def wait_for_role(user_id: str, role: str | None) -> None:
        for device in (carol,) if user_id == bob.user_id else (bob, carol):
            wait_until(
                lambda device=device: device.get_member_roles(group_id).get(user_id) == role,
                f"the role is {role}",
            )

    path = f"/v1/groups/{group_id}/members"
    phone.request_json("PUT", f"{path}/{laptop.user_id}/role", {"role": "member"})
    wait_for_role(laptop.user_id, "member")
    bob.remove_member(group_id, laptop.user_id)
    wait_for_role(laptop.user_id, None)
    if IS_CONTROL:
        pass
    elif "--demote" in sys.argv:
        bob.request_json("PUT", f"{path}/{bob.user_id}/role", {"role": "member"})
        wait_for_role(bob.user_id, "member")
    else:
        leave_group(bob, group_id)
        wait_for_role(bob.user_id, None)
    send_saved(carol, group_id, "after the removal")

    laptop.revoke_device(get_device_id(phone))
    laptop.export_lines()
    restart_device(laptop)
    time.sleep(25)
    send_saved(carol, group_id, "secret")
    has_secret = poll_until(lambda: "secret" in get_marks(laptop, group_id), 5)
    roles = carol.get_member_roles(group_id)
    print(f"bob: {roles.get(bob.user_id)}; alice reads {list(get_marks(laptop, group_id))}")
    actual = {"role": roles.get(laptop.user_id), "has_secret": has_secret}
    return {"role": None, "has_secret": False}, actual


run_scenario(run_handover)
