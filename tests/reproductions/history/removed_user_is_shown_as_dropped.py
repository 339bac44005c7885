#!/usr/bin/env python3
"""A validly removed user has the membership `dropped` permanently, and its sends stay `queued`.

A phone removes the target (saved), and its laptop then revokes the phone. An offline admin learns
of the revocation from the laptop's contact, and exports. With --control, it gets no contact.
"""

import time

from support.client import HttpError, require, wait_until
from support.history import Network, run_scenario


def run_removal(environment, is_control):
    network = Network(environment)
    laptop, admin, target = (
        network.create_device(name).start() for name in ("laptop", "admin", "target")
    )
    phone = network.create_device("phone", link=True).start()
    laptop.link_device(phone)
    wait_until(phone.get_user_id, "the phone is linked")
    group_id, target_id = laptop.create_group("group", [target]), target.get_user_id()
    laptop.add_members(group_id, [admin], role="admin")
    members = (phone, admin, target)
    wait_until(lambda: all(group_id in it.get_group_names() for it in members), "all have joined")
    time.sleep(2)
    admin.stop()
    admin.start(offline=True)
    target.stop()

    phone.remove_member(group_id, target_id)
    wait_until(lambda: phone.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(1)
    laptop.revoke_device(phone.device_id)
    time.sleep(4)
    if not is_control:
        admin.create_group("other", [laptop])
    admin.send_message(group_id, "text")
    admin.export_lines()
    admin.stop()
    admin.start()
    time.sleep(3)
    target.start()
    time.sleep(20)

    require(not laptop.get_group(group_id)["dropped_users"], "the removal is void")
    try:
        state = target.get_operation(target.send_message(group_id, "text"))["state"]
    except HttpError:
        state = "failed"
    membership = target.get_group(group_id)["membership"]
    return "membership=removed, send failed", f"membership={membership}, send {state}"


run_scenario(run_removal)
