#!/usr/bin/env python3
"""A recovered device reports `device_pending` without end for a group that its user has left.

With --control, the user does not leave, and the device must become a member.
"""

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    leave_group,
    poll_until,
    recover_user,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_recovery(cluster: Cluster) -> tuple[object, object]:
    admin, phone, joiner = (
        create_user(cluster, name).start() for name in ("admin", "phone", "joiner")
    )
    group_id = admin.create_group("group", [phone])
    # Any rotation between the user's grant and its leave has the same effect.
    admin.add_members(group_id, [joiner])
    wait_for_membership([phone, joiner], group_id)
    send_saved(admin, group_id, "hello")
    wait_for_text([phone], group_id, "hello")
    if not IS_CONTROL:
        leave_group(phone, group_id)
        wait_until(
            lambda: phone.user_id not in admin.get_member_roles(group_id), "admin has the leave"
        )
    wait_for_uploads(phone)
    phone.stop()

    recovered = recover_user(cluster, phone, "recovered").start()
    poll_until(lambda: get_membership(recovered, group_id) is not None, 15)
    is_settled = poll_until(lambda: get_membership(recovered, group_id) != "device_pending", 40)
    return {"is_device_pending": False}, {"is_device_pending": not is_settled}


run_scenario(run_recovery)
