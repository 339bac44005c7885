#!/usr/bin/env python3
"""A user who has left downloads later control events that it cannot open, and holds them.

With --control, nothing happens in the group after the leave.
"""

import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    leave_group,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)


def run_leave(cluster: Cluster) -> tuple[object, object]:
    creator, member = (create_user(cluster, name).start() for name in ("creator", "member"))
    group_id = creator.create_group("group", [member])
    wait_for_membership([member], group_id)
    send_saved(member, group_id, "first")
    leave_group(member, group_id)
    wait_for_uploads(member)
    wait_until(lambda: len(creator.get_member_roles(group_id)) == 1, "creator has the leave")
    time.sleep(15)
    if not IS_CONTROL:
        send_saved(creator, group_id, "second")
    restart_device(member)
    time.sleep(10)
    return {"held": 0}, {"held": member.get_status()["held"]}


run_scenario(run_leave)
