#!/usr/bin/env python3
"""A connected admin's readmission gives the missed keys to a device whose revocation is saved.

Requires root. With --control, the admin that was in the group before the drop readmits.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario

TEXT = "sent after the revocation was saved"


def wait_until_all_saved(*devices):
    for device in devices:
        wait_until(lambda: device.get_status()["unsaved"] == 0, f"{device.name} has saved all", 20)


def get_membership(device, group_id):
    return group_id in device.get_group_names() and device.get_group(group_id)["membership"]


def run_readmission(environment, is_control):
    network = Network(environment)
    names = ("creator", "removed admin", "new admin", "laptop")
    creator, removed, new_admin, laptop = (network.create_device(name).start() for name in names)
    phone = network.create_device("phone", link=True).start()
    laptop.link_device(phone)
    user_id = wait_until(phone.get_user_id, "the phone is linked")
    group_id = creator.create_group("Water", [])
    creator.add_members(group_id, [removed], role="admin")
    wait_until(lambda: get_membership(removed, group_id), "the second admin has joined")
    removed_id = removed.get_user_id()
    removed.stop()
    creator.remove_member(group_id, removed_id)

    # An admin that does not know of its removal adds the user, who is therefore dropped.
    removed.start(offline=True).add_members(group_id, [laptop])
    laptop.import_lines(removed.export_lines())
    removed.stop()
    for device in (laptop, phone):
        wait_until(lambda: get_membership(device, group_id) == "dropped", "the drop is known", 40)
    creator.add_members(group_id, [new_admin], role="admin")
    wait_until(lambda: get_membership(new_admin, group_id), "the new admin has joined")

    laptop.revoke_device(phone.device_id)
    wait_until_all_saved(laptop)
    wait_until(lambda: phone.get_identity()["is_revoked"], "the phone knows its revocation")
    time.sleep(11)
    creator.wait_until_saved(creator.send_message(group_id, TEXT))
    admin = creator if is_control else new_admin
    admin.request_json("POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [user_id]})
    wait_until(lambda: TEXT in laptop.get_texts(group_id), "the laptop shows the message", 30)
    time.sleep(3)
    print("before an import, the revoked phone shows", phone.get_texts(group_id))
    phone.import_lines(creator.export_lines())  # Only ciphertext.
    time.sleep(2)
    return "the revoked phone shows []", f"the revoked phone shows {phone.get_texts(group_id)}"


run_scenario(run_readmission)
