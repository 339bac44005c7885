#!/usr/bin/env python3
"""M2: a recovered device that excludes the lost phone seals for a member that the phone removed.

The recovery's first sync precedes the upload of the removal. With --file, the recovery is offline,
from a member's export, and ends with a reset. With --control, the phone is not excluded.
"""

from __future__ import annotations

import sys
import time
from contextlib import suppress

from support.client import Cluster, HttpError, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    poll_until,
    recover_user,
    reset_devices,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
)

IS_OFFLINE = "--file" in sys.argv


def check_removal(cluster: Cluster) -> tuple[object, object]:
    creator, phone, first_target, second_target, courier = (
        create_user(cluster, name).start()
        for name in ("creator", "phone", "first", "second", "courier")
    )
    group_id = creator.create_group("group", [])
    creator.add_members(group_id, [phone], role="admin")
    creator.add_members(group_id, [first_target, second_target])
    wait_for_membership([phone, first_target, second_target], group_id)
    send_saved(phone, group_id, "old")
    wait_for_text([second_target], group_id, "old")
    first_target.stop()
    creator.stop()
    restart_device(second_target, offline=True)
    restart_device(phone, offline=True)

    # The second removal is under a new key, which the old store of its target lacks.
    for target in (first_target, second_target):
        phone.remove_member(group_id, target.user_id)
    phone_id, phone_export = get_device_id(phone), phone.export_lines()
    phone.stop()
    recovered = recover_user(cluster, phone, "recovered").start(offline=IS_OFFLINE)
    time.sleep(4)
    courier.import_lines(phone_export)
    wait_until(lambda: not courier.get_status()["unsaved_imports"], "the removals are saved", 30)
    if IS_OFFLINE:
        creator.start()
        wait_until(lambda: len(creator.get_member_roles(group_id)) == 2, "two members remain")
        time.sleep(1)
        recovered.import_lines(creator.export_lines())
        creator.stop()
    time.sleep(3)
    if not IS_CONTROL:
        reset_devices(recovered) if IS_OFFLINE else recovered.revoke_device(phone_id)

    second_target.add_members(group_id, [recovered])
    recovered.import_lines(second_target.export_lines())
    poll_until(lambda: get_membership(recovered, group_id) == "member", 5)
    with suppress(HttpError):
        operation_id = recovered.send_message(group_id, "secret")
        poll_until(lambda: recovered.get_operation(operation_id)["state"] == "saved", 6)
    second_target.import_lines(recovered.export_lines())
    return ["old"], list(get_marks(second_target, group_id))


if __name__ == "__main__":
    run_scenario(check_removal)
