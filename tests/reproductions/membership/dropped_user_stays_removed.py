#!/usr/bin/env python3
"""A user who applies a void removal before the event that voids it reports `removed` for good.

With --control, the user connects before it imports the file, and so gets the events in the other
order.
"""

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_group, get_membership
from support.membership import (
    create_user,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_removal(cluster: Cluster) -> tuple[object, object]:
    creator, junior, member = (
        create_user(cluster, name).start() for name in ("creator", "junior", "member")
    )
    group_id = creator.create_group("group", [member])
    creator.add_members(group_id, [junior], role="admin")
    send_saved(creator, group_id, "hello")
    wait_for_membership([junior, member], group_id)
    wait_for_text([junior, member], group_id, "hello")
    restart_device(junior, offline=True)
    restart_device(member, offline=True)

    # Three rotations put the junior admin's removal above every epoch that the offline devices
    # know.
    creator.wait_until_saved(creator.send_batch(group_id, ["."] * 1500)[-1], 30)
    creator.remove_member(group_id, junior.user_id)
    wait_for_uploads(creator)

    junior.remove_member(group_id, member.user_id)
    lines = junior.export_lines()
    if IS_CONTROL:
        restart_device(member)
        wait_until(
            lambda: junior.user_id not in member.get_member_roles(group_id),
            "member has the valid removal",
        )
    member.import_lines(lines)
    restart_device(member)

    def is_listed_as_dropped() -> bool:
        return [user["user_id"] for user in get_group(creator, group_id)["dropped_users"]] == [
            member.user_id
        ]

    wait_until(is_listed_as_dropped, "creator lists the member as dropped", 20)
    poll_until(lambda: get_membership(member, group_id) == "dropped", 25)
    return {"membership": "dropped"}, {"membership": get_membership(member, group_id)}


run_scenario(run_removal)
