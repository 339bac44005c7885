#!/usr/bin/env python3
"""An offline removal splits another member's chain, and a newer admin's removal then marks its
saved history.

With --control, the first removal is made after connecting.
"""

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    remove_key_author,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)


def run_removals(cluster: Cluster) -> tuple[object, object]:
    group_id, creator, member = remove_key_author(cluster, is_offline=not IS_CONTROL)
    send_saved(member, group_id, "new")
    new_admin = create_user(cluster, "new-admin").start()
    creator.add_members(group_id, [new_admin], role="admin")
    wait_for_membership([new_admin], group_id)
    wait_until(
        lambda: new_admin.user_id in member.get_member_roles(group_id), "member has the addition"
    )
    send_saved(member, group_id, "welcome")
    wait_for_text([new_admin], group_id, "welcome")

    new_admin.remove_member(group_id, member.user_id)
    wait_until(
        lambda: member.user_id not in creator.get_member_roles(group_id), "creator has the removal"
    )

    def list_marked() -> list[str]:
        return [text for text, is_marked in get_marks(creator, group_id).items() if is_marked]

    poll_until(list_marked, 15)
    return {"marked": []}, {"marked": list_marked()}


run_scenario(run_removals)
