#!/usr/bin/env python3
"""An offline leave with `close: true` closes the group and then fails to leave it.

With --control, no other membership change happens while the admin is offline.
"""

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    leave_group,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def run_leave(cluster: Cluster) -> tuple[object, object]:
    admin, member, leaver = (
        create_user(cluster, name).start() for name in ("admin", "member", "leaver")
    )
    group_id = admin.create_group("group", [member, leaver])
    wait_for_membership([member, leaver], group_id)
    wait_for_uploads(admin)
    restart_device(admin, offline=True)
    if not IS_CONTROL:
        leave_group(leaver, group_id)
        wait_for_membership([leaver], group_id, "removed")
        wait_for_uploads(leaver)
    leave_group(admin, group_id, close=True)
    restart_device(admin)

    wait_until(lambda: get_group(member, group_id)["is_closed"], "member sees the closure", 15)
    has_left = poll_until(lambda: admin.user_id not in member.get_member_roles(group_id), 15)
    errors = [change["error"] for change in get_group(admin, group_id)["queued_changes"]]
    return {"has_left": True, "errors": []}, {"has_left": has_left, "errors": errors}


run_scenario(run_leave)
