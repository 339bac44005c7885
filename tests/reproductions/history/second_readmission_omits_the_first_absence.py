#!/usr/bin/env python3
"""After a void readmission, a valid one does not restore the missed messages. Requires root.

With --control, the stale admin makes no readmission.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario


def get_membership(device, group_id):
    return group_id in device.get_group_names() and device.get_group(group_id)["membership"]


def run_readmissions(environment, is_control):
    network = Network(environment)
    creator, granter, admin, user = (
        network.create_device(name).start() for name in ("creator", "granter", "admin", "user")
    )
    group_id = creator.create_group("group", [])
    group_path, readmission = f"/v1/groups/{group_id}", {"user_ids": [user.get_user_id()]}
    creator.add_members(group_id, [granter, admin], role="admin")

    def send_text(text):
        creator.wait_until_saved(creator.send_message(group_id, text))

    send_text("before the addition")
    wait_until(lambda: granter.get_texts(group_id), "the granter has joined")
    granter.stop()
    granter.start(offline=True)
    creator.remove_member(group_id, granter.get_user_id())
    granter.add_members(group_id, [user])
    user.import_lines(granter.export_lines())
    wait_until(lambda: get_membership(user, group_id) == "dropped", "the user is dropped", 30)
    wait_until(lambda: admin.get_group(group_id)["dropped_users"], "the admin knows that", 30)
    user.stop()
    send_text("missed 1")
    wait_until(lambda: "missed 1" in admin.get_texts(group_id), "the admin has the message")

    admin.stop()
    admin.start(offline=True)
    if not is_control:
        admin.request_json("POST", f"{group_path}/readmit", readmission)
    lines = admin.export_lines()
    role_path = f"{group_path}/members/{admin.get_user_id()}/role"
    creator.request_json("PUT", role_path, {"role": "member"})
    send_text("missed 2")
    creator.import_lines(lines)
    creator.request_json("POST", f"{group_path}/readmit", readmission)
    send_text("after the readmission")

    user.start()
    expected_texts = ["missed 1", "missed 2", "after the readmission"]
    deadline = time.monotonic() + 25
    while user.get_texts(group_id) != expected_texts and time.monotonic() < deadline:
        time.sleep(0.2)
    return expected_texts, user.get_texts(group_id)


run_scenario(run_readmissions)
