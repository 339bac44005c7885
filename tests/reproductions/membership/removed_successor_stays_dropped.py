#!/usr/bin/env python3
"""A removed user stays `dropped` if the admin who ratifies its removal got the role by succession.

The creator's offline laptop removes Dana. Its phone leaves with Dana as the successor, and the
laptop then connects. The most senior member takes the admin role and ratifies the removal.
With --control, that member is an admin from the start.
"""

import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_group, get_membership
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


def run_removal(cluster: Cluster) -> tuple[object, object]:
    phone, senior, dana = (create_user(cluster, name).start() for name in ("a", "senior", "dana"))
    laptop = link_sibling(cluster, phone, "laptop")
    group_id = phone.create_group("group", [senior, dana])
    if IS_CONTROL:
        phone.add_members(group_id, [senior], role="admin")
    wait_for_membership([laptop, senior, dana], group_id)
    send_saved(phone, group_id, "first")
    wait_for_text([laptop, senior, dana], group_id, "first")
    for device in (senior, dana):
        device.stop()

    restart_device(laptop, offline=True).remove_member(group_id, dana.user_id)
    leave_group(phone, group_id, successor=dana.user_id)
    wait_for_membership([phone], group_id, "removed")
    wait_for_uploads(phone, restart_device(laptop))
    dana.start()
    time.sleep(3)
    senior.start()
    wait_until(
        lambda: senior.get_member_roles(group_id) == {senior.user_id: "admin"},
        "senior is the only member and an admin",
        30,
    )
    time.sleep(5)
    send_saved(senior, group_id, "second")
    expected = "dropped" if get_group(senior, group_id)["dropped_users"] else "removed"
    restart_device(dana)
    poll_until(lambda: get_membership(dana, group_id) == expected, 30)
    return expected, get_membership(dana, group_id)


run_scenario(run_removal)
