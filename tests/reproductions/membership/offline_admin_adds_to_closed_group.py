#!/usr/bin/env python3
"""An offline admin's addition admits a user to a group whose closure was saved before it.

With --control, the admin is connected, and the addition is refused.
"""

from support.client import Cluster, HttpError, require, wait_until
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def run_addition(cluster: Cluster) -> tuple[object, object]:
    creator, admin, joiner = (
        create_user(cluster, name).start() for name in ("creator", "admin", "joiner")
    )
    group_id = creator.create_group("group", [])
    creator.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin], group_id)
    restart_device(admin, offline=not IS_CONTROL)
    creator.request_json("POST", f"/v1/groups/{group_id}/close", {})
    wait_for_uploads(creator)
    if IS_CONTROL:
        wait_until(lambda: get_group(admin, group_id)["is_closed"], "admin has the closure")

    try:
        admin.add_members(group_id, [joiner])
    except HttpError as error:
        require(error.status == 403, str(error))
    restart_device(admin)
    is_added = poll_until(lambda: joiner.user_id in creator.get_member_roles(group_id), 10)
    return {"is_added": False}, {"is_added": is_added}


run_scenario(run_addition)
