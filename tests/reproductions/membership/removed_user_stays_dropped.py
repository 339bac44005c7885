#!/usr/bin/env python3
"""A dropped user whom an admin then removes reports `dropped` for good, and its send never ends.

With --control, the admin readmits the user instead, and the send is saved.
"""

from support.client import Cluster, require, wait_until
from support.common import IS_CONTROL, get_group, get_membership
from support.membership import (
    create_user,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def run_removal(cluster: Cluster) -> tuple[object, object]:
    creator, junior, joiner = (
        create_user(cluster, name).start() for name in ("creator", "junior", "joiner")
    )
    group_id = creator.create_group("group", [])
    creator.add_members(group_id, [junior], role="admin")
    wait_for_membership([junior], group_id)
    restart_device(junior, offline=True)
    creator.remove_member(group_id, junior.user_id)
    wait_for_uploads(creator)
    junior.add_members(group_id, [joiner])
    # An export seals the queued addition.
    junior.export_lines()
    restart_device(junior)
    wait_for_membership([joiner], group_id, "dropped", 30)
    wait_until(
        lambda: get_group(creator, group_id)["dropped_users"], "creator lists the joiner as dropped"
    )
    operation_id = joiner.send_message(group_id, "draft")

    if IS_CONTROL:
        creator.request_json(
            "POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [joiner.user_id]}
        )
    else:
        creator.remove_member(group_id, joiner.user_id)
    require(
        not get_group(creator, group_id)["dropped_users"], "the joiner is still in dropped_users"
    )

    def get_outcome() -> dict[str, bool]:
        return {
            "is_dropped": get_membership(joiner, group_id) == "dropped",
            "is_queued": joiner.get_operation(operation_id)["state"] == "queued",
        }

    poll_until(lambda: not any(get_outcome().values()), 30)
    return {"is_dropped": False, "is_queued": False}, get_outcome()


run_scenario(run_removal)
