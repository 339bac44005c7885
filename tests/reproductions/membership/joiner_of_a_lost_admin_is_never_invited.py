#!/usr/bin/env python3
"""A joiner is listed and never learns of the group, because only its grant has left its admin.

With --control, the courier also has the invitation.
"""

import base64
import json

from support.client import Cluster, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)


def get_topic(line: bytes) -> str:
    return base64.b64decode(json.loads(line)["envelope"])[1:33].hex()


def run_addition(cluster: Cluster) -> tuple[object, object]:
    admin, member, joiner = (
        create_user(cluster, name).start() for name in ("admin", "member", "joiner")
    )
    group_id = admin.create_group("group", [member])
    wait_for_membership([member], group_id)
    wait_for_uploads(admin)
    restart_device(admin, offline=True).add_members(group_id, [joiner])
    lines = [line for line in admin.export_lines() if IS_CONTROL or get_topic(line) == group_id]
    admin.stop()
    member.import_lines(lines)
    wait_until(lambda: joiner.user_id in member.get_member_roles(group_id), "the joiner is listed")
    send_saved(member, group_id, "welcome")

    def list_texts() -> list[str]:
        return list(get_marks(joiner, group_id)) if get_membership(joiner, group_id) else []

    poll_until(list_texts, 40)
    return {"texts": ["welcome"]}, {"texts": list_texts()}


run_scenario(run_addition)
