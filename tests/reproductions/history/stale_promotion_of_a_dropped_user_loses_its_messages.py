#!/usr/bin/env python3
"""A stale admin's promotion of a dropped user forfeits its missed messages. Requires root.

With --control, the stale admin makes no promotion.
"""

import time

from support.client import HttpError, wait_until
from support.history import Network, run_scenario


def get_membership(device, group_id):
    return group_id in device.get_group_names() and device.get_group(group_id)["membership"]


def run_promotion(environment, is_control):
    network = Network(environment)
    creator, granter, admin, user = (
        network.create_device(name).start() for name in ("creator", "granter", "admin", "user")
    )
    group_id = creator.create_group("group", [])
    group_path, user_id = f"/v1/groups/{group_id}", user.get_user_id()
    creator.add_members(group_id, [granter, admin], role="admin")

    def send_text(text):
        creator.wait_until_saved(creator.send_message(group_id, text))

    send_text("before the addition")
    wait_until(lambda: granter.get_texts(group_id), "the granter has joined")
    wait_until(lambda: admin.get_texts(group_id), "the admin has joined")
    for device in (granter, admin):
        device.stop()
        device.start(offline=True)
    creator.remove_member(group_id, granter.get_user_id())
    granter.add_members(group_id, [user])
    for device in (admin, user):
        device.import_lines(granter.export_lines())
    wait_until(lambda: get_membership(user, group_id) == "dropped", "the user is dropped", 30)
    wait_until(lambda: creator.get_group(group_id)["dropped_users"], "the creator knows that", 30)
    user.stop()
    send_text("missed")

    if not is_control:
        admin.request_json("PUT", f"{group_path}/members/{user_id}/role", {"role": "admin"})
    creator.import_lines(admin.export_lines())
    try:
        creator.request_json("POST", f"{group_path}/readmit", {"user_ids": [user_id]})
    except HttpError as error:
        print(error)
    send_text("after the readmission")

    user.start()
    expected_texts = ["missed", "after the readmission"]
    deadline = time.monotonic() + 25
    while user.get_texts(group_id) != expected_texts and time.monotonic() < deadline:
        time.sleep(0.2)
    return expected_texts, user.get_texts(group_id)


run_scenario(run_promotion)
