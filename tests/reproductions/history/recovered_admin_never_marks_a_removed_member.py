#!/usr/bin/env python3
"""A recovered admin that lacks one old secret never decides a removal, so nothing is marked.

Requires root. With --control, the admin sends its first message after it has added the members.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario

TEXT, TIMEOUT_S = "Evacuate to the south bridge", 45


def get_membership(device, group_id):
    return group_id in device.get_group_names() and device.get_group(group_id)["membership"]


def run_removal(environment, is_control):
    network = Network(environment)
    names = ("lost phone", "member", "removed member")
    lost, member, target = (network.create_device(name).start() for name in names)
    group_id, target_id = lost.create_group("Water", []), target.get_user_id()
    if not is_control:
        lost.wait_until_saved(lost.send_message(group_id, "first"))
    lost.add_members(group_id, [member, target])
    if is_control:
        lost.wait_until_saved(lost.send_message(group_id, "first"))
    for device in (member, target):
        wait_until(lambda: get_membership(device, group_id), f"{device.name} has joined")
    wait_until(lambda: lost.get_status()["unsaved"] == 0, "all events are saved")
    lost.stop()

    admin = network.create_device("new phone", recovery_key=lost.recovery_key).start()
    wait_until(lambda: get_membership(admin, group_id) == "member", "the admin is back", 30)
    time.sleep(3)
    target.stop()
    admin.remove_member(group_id, target_id)
    wait_until(lambda: target_id not in member.get_member_roles(group_id), "the removal arrives")
    time.sleep(15)

    # The removed member seals without a connection, and then connects.
    target.start(offline=True).send_message(group_id, TEXT, urgent=True)
    target.export_lines()
    target.stop()
    target.start()
    wait_until(lambda: TEXT in member.get_texts(group_id), "the late message arrives")

    def get_marks():
        message = next(m for m in member.get_messages(group_id) if m["text"] == TEXT)
        return {field: message[field] for field in ("after_removal", "has_urgent_mark")}

    deadline = time.monotonic() + TIMEOUT_S
    while not get_marks()["after_removal"] and time.monotonic() < deadline:
        time.sleep(0.5)
    print(admin.request_json("GET", "/v1/held"))
    return {"after_removal": True, "has_urgent_mark": False}, get_marks()


run_scenario(run_removal)
