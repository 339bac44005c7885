#!/usr/bin/env python3
"""After an export, `unsaved` reaches 0 before a newer member can open an offline removal.

The creator is offline while an admin adds a joiner. It removes two members, exports a file that
nobody imports, and connects until `unsaved` is 0. The joiner starts 11 s later and sends.
With --control, there is no export.

With --revocation, the creator revokes its phone and removes one member, and a courier saves the
export. The control of that case has no revocation.
"""

import sys
import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)

TEXT = "written after the removal was saved"


def run_removal(cluster: Cluster) -> tuple[object, object]:
    names = ("creator", "admin", "joiner", "target", "other", "courier")
    creator, admin, joiner, target, other, courier = (
        create_user(cluster, name).start() for name in names
    )
    phone = link_sibling(cluster, creator, "phone")
    phone_id = get_device_id(phone)
    group_id = creator.create_group("group", [target, other])
    creator.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin, target, other, phone], group_id)
    send_saved(admin, group_id, "first")
    wait_for_text([creator], group_id, "first")
    wait_for_uploads(creator)
    restart_device(creator, offline=True)
    admin.add_members(group_id, [joiner])
    send_saved(admin, group_id, "second")
    wait_for_text([joiner, target, phone], group_id, "second")
    for device in (admin, joiner, target, other, phone):
        device.stop()

    if "--revocation" in sys.argv:
        if not IS_CONTROL:
            creator.revoke_device(phone_id)
        creator.remove_member(group_id, target.user_id)
        courier.import_lines(creator.export_lines())
        wait_until(lambda: courier.get_status()["unsaved_imports"] == 0, "the file is saved", 90)
    else:
        for member in (other, target):
            creator.remove_member(group_id, member.user_id)
        if not IS_CONTROL:
            creator.export_lines()
        restart_device(creator)
        wait_until(lambda: creator.get_status()["unsaved"] == 0, "unsaved is 0", 15, 0.001)
        creator.stop()
    time.sleep(11)

    operation_id = joiner.start().send_message(group_id, TEXT)
    # A message that stays queued keeps the promise too.
    poll_until(lambda: joiner.get_operation(operation_id)["state"] == "saved", 15)
    target.start()
    is_read = poll_until(lambda: TEXT in get_marks(target, group_id), 8)
    return {"target reads it": False}, {"target reads it": is_read}


run_scenario(run_removal)
