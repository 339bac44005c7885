#!/usr/bin/env python3
"""A device that a dropped user recovers is never told of the drop. Requires root.

With --control, the group has no key that is concurrent with the user's addition.
"""

import time

from support.client import HttpError, wait_until
from support.history import Network, run_scenario


def get_membership(device, group_id):
    return group_id in device.get_group_names() and device.get_group(group_id)["membership"]


def run_recovery(environment, is_control):
    network = Network(environment)
    creator, admin, phone, joiner = (
        network.create_device(name).start() for name in ("creator", "admin", "user", "joiner")
    )
    group_id = creator.create_group("group", [])
    creator.add_members(group_id, [admin], role="admin")
    creator.wait_until_saved(creator.send_message(group_id, "first"))
    wait_until(lambda: admin.get_texts(group_id), "the admin has joined")
    admin.stop()
    admin.start(offline=True)
    if not is_control:
        creator.add_members(group_id, [joiner])
    creator.remove_member(group_id, admin.get_user_id())
    wait_until(lambda: not creator.get_status()["unsaved"], "the removal is saved")
    admin.add_members(group_id, [phone])
    phone.import_lines(admin.export_lines())
    wait_until(lambda: get_membership(phone, group_id) == "dropped", "the user is dropped", 30)
    phone.process.kill()
    recovered = network.create_device("user", recovery_key=phone.recovery_key).start()
    deadline = time.monotonic() + 40
    while get_membership(recovered, group_id) != "dropped" and time.monotonic() < deadline:
        time.sleep(0.5)
    try:
        state = recovered.get_operation(recovered.send_message(group_id, "text"))["state"]
    except HttpError as error:
        state = f"status {error.status}"
    return ("dropped", "queued"), (get_membership(recovered, group_id), state)


run_scenario(run_recovery)
