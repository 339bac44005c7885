#!/usr/bin/env python3
"""A creator's revocation of the device that left does not undo the leave, although the documents
say that it does.

With --control, the revoking device has not received the leave, and exports the revocation before it
connects.
"""

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    leave_group,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
)


def run_revocation(cluster: Cluster) -> tuple[object, object]:
    phone, successor = (create_user(cluster, name).start() for name in ("phone", "successor"))
    laptop = link_sibling(cluster, phone, "laptop")
    group_id = phone.create_group("group", [successor])
    wait_for_membership([laptop, successor], group_id)
    if IS_CONTROL:
        restart_device(laptop, offline=True)
    leave_group(phone, group_id, successor=successor.user_id)
    wait_until(
        lambda: phone.user_id not in successor.get_member_roles(group_id), "successor has the leave"
    )

    laptop.revoke_device(get_device_id(phone))
    if IS_CONTROL:
        laptop.export_lines()
        restart_device(laptop)

    poll_until(lambda: phone.user_id in successor.get_member_roles(group_id), 20)
    return {"creator_role": "admin"}, {
        "creator_role": successor.get_member_roles(group_id).get(phone.user_id)
    }


run_scenario(run_revocation)
