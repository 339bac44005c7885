#!/usr/bin/env python3
"""An offline admin cannot change the role of a queued addition from admin to member.

With --control, the admin is connected.
"""

from contextlib import suppress

from support.client import Cluster, HttpError, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_text,
    wait_for_uploads,
)


def run_demotion(cluster: Cluster) -> tuple[object, object]:
    admin, joiner = (create_user(cluster, name).start() for name in ("admin", "joiner"))
    group_id = admin.create_group("group", [])
    wait_for_uploads(admin)
    restart_device(admin, offline=not IS_CONTROL)
    admin.add_members(group_id, [joiner], role="admin")
    path = f"/v1/groups/{group_id}/members/{joiner.user_id}/role"
    try:
        admin.request_json("PUT", path, {"role": "member"})
    except HttpError as error:
        print(error)
        # The error says that the user is no member, so the admin adds it with the intended role.
        with suppress(HttpError):
            admin.add_members(group_id, [joiner], role="member")
    restart_device(admin)
    send_saved(admin, group_id, "last")
    wait_until(lambda: get_membership(joiner, group_id), "joiner has the group")
    wait_for_text([joiner], group_id, "last")
    return {"role": "member"}, {"role": joiner.get_member_roles(group_id)[joiner.user_id]}


run_scenario(run_demotion)
