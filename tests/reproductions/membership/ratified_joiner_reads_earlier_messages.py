#!/usr/bin/env python3
"""A joiner whose addition is ratified reads a message from before that addition.

Offline, Alice removes an admin and exports a message. The admin, who knows of neither, then adds a
user. Alice connects and ratifies that. Afterwards she restores the user's missed messages.
"""

from support.client import Cluster, wait_until
from support.common import get_group
from support.membership import (
    create_user,
    get_marks,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_ratification(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "admin", "joiner")
    alice, admin, joiner = (create_user(cluster, name).start() for name in names)
    group_id = alice.create_group("group", [])
    alice.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin], group_id)
    wait_for_uploads(alice)
    restart_device(alice, offline=True)
    alice.remove_member(group_id, admin.user_id)
    alice.send_message(group_id, "secret")
    alice.export_lines()
    admin.add_members(group_id, [joiner])
    wait_for_membership([joiner], group_id)
    wait_for_uploads(admin)
    restart_device(alice)
    wait_until(lambda: joiner.user_id in alice.get_member_roles(group_id), "the ratification", 30)
    send_saved(alice, group_id, "welcome")
    wait_for_text([joiner], group_id, "welcome")

    expected = {"texts": ["welcome"], "absent": [joiner.user_id]}
    absent_ids = get_group(alice, group_id)["members_with_absence"]
    actual = {"texts": list(get_marks(joiner, group_id)), "absent": absent_ids}
    if actual == expected:
        wait_until(lambda: get_group(joiner, group_id)["has_absence"], "the joiner is told")
        alice.request_json("POST", f"/v1/groups/{group_id}/restore", {})
        wait_for_text([joiner], group_id, "secret")
    return expected, actual


run_scenario(run_ratification)
