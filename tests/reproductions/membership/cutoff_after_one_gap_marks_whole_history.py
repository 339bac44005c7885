#!/usr/bin/env python3
"""One lost message makes a newer admin's connected removal mark all earlier saved messages of its
target.

With --control, the first export file is imported too.
"""

import json

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)

HISTORY = [f"history {index}" for index in range(5)]


def export_after(device: Device, after: int) -> tuple[list[bytes], int]:
    with device.open_response(
        "POST", "/v1/export", json.dumps({"after": after}).encode()
    ) as response:
        return response.read().splitlines(), int(response.headers["Hoska-Feed-Sequence"])


def run_removal(cluster: Cluster) -> tuple[object, object]:
    creator, sender, new_admin = (
        create_user(cluster, name).start() for name in ("creator", "sender", "new-admin")
    )
    group_id = creator.create_group("group", [sender])
    wait_for_membership([sender], group_id)
    for text in HISTORY:
        send_saved(sender, group_id, text)
    creator.add_members(group_id, [new_admin], role="admin")
    send_saved(creator, group_id, "welcome")
    wait_for_membership([new_admin], group_id)
    wait_for_text([sender, new_admin], group_id, "welcome")

    restart_device(sender, offline=True)
    sender.send_message(group_id, "first file")
    first_lines, sequence = export_after(sender, 0)
    sender.send_message(group_id, "second file")
    second_lines, _ = export_after(sender, sequence)
    sender.stop()
    creator.import_lines(first_lines + second_lines if IS_CONTROL else second_lines)
    wait_for_text([new_admin], group_id, "second file")

    new_admin.remove_member(group_id, sender.user_id)
    wait_until(
        lambda: sender.user_id not in creator.get_member_roles(group_id), "creator has the removal"
    )

    def list_marked() -> list[str]:
        return [text for text, is_marked in get_marks(creator, group_id).items() if is_marked]

    poll_until(list_marked, 15)
    return {"marked": []}, {"marked": list_marked()}


run_scenario(run_removal)
