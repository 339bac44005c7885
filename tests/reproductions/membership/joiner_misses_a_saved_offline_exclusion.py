#!/usr/bin/env python3
"""A member whom a connected admin has added seals for a party whose exclusion is saved.

Bob's laptop is offline while the admin adds Carol. The laptop revokes Bob's stolen phone and
exports, and a courier saves the file on the relays. Carol starts 11 s later and sends.

With --removals, Bob instead removes two members. With --connect too, there is no export: the
laptop connects until `unsaved` is 0. With --control, Carol is added before the laptop goes offline.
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

TEXT = "written after the exclusion was saved"


def run_exclusion(cluster: Cluster) -> tuple[object, object]:
    names = ("bob", "admin", "carol", "mallory", "other", "courier")
    laptop, admin, carol, mallory, other, courier = (
        create_user(cluster, name).start() for name in names
    )
    phone = link_sibling(cluster, laptop, "phone")
    group_id = laptop.create_group("group", [mallory, other])
    laptop.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin, mallory, other, phone], group_id)
    if IS_CONTROL:
        admin.add_members(group_id, [carol])
    send_saved(admin, group_id, "first")
    wait_for_text([laptop], group_id, "first")
    wait_for_uploads(laptop)
    restart_device(laptop, offline=True)
    if not IS_CONTROL:
        admin.add_members(group_id, [carol])
    send_saved(admin, group_id, "second")
    wait_for_membership([carol], group_id)
    wait_for_text([carol, mallory, phone], group_id, "second")
    for device in (admin, carol, mallory, other, phone):
        device.stop()

    if "--removals" in sys.argv:
        target = mallory
        for member in (other, mallory):
            laptop.remove_member(group_id, member.user_id)
    else:
        target = phone
        laptop.revoke_device(get_device_id(phone.start(offline=True)))
    if "--connect" in sys.argv:
        restart_device(laptop)
        wait_until(lambda: laptop.get_status()["unsaved"] == 0, "unsaved is 0", 15, 0.001)
        laptop.stop()
    else:
        courier.import_lines(laptop.export_lines())
        wait_until(lambda: courier.get_status()["unsaved_imports"] == 0, "the file is saved", 90)
    time.sleep(11)

    operation_id = carol.start().send_message(group_id, TEXT)
    # A message that stays queued keeps the promise too.
    poll_until(lambda: carol.get_operation(operation_id)["state"] == "saved", 15)
    restart_device(target)
    is_read = poll_until(lambda: TEXT in get_marks(target, group_id), 8)
    return {f"{target.name} reads it": False}, {f"{target.name} reads it": is_read}


run_scenario(run_exclusion)
