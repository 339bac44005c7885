#!/usr/bin/env python3
"""After another user's reset has kept a revoked phone, a member's rotations omit the newest events.

Requires root. With --control, the phone has made no change before it was lost.
"""

import time

from support.client import HttpError, wait_until
from support.history import Network, run_scenario


def wait_until_member(device, group_id):
    def is_member():
        groups = device.request_json("GET", "/v1/groups")["groups"]
        return any(g["group_id"] == group_id and g["membership"] == "member" for g in groups)

    wait_until(is_member, f"{device.name} is a member", 20)


def run_reset(environment, is_control):
    network = Network(environment)
    laptop, member, first, second = (
        network.create_device(name).start() for name in ("laptop", "member", "first", "second")
    )
    phone, tablet = (network.create_device(name, link=True).start() for name in ("phone", "tablet"))
    laptop.link_device(phone)
    group_id = laptop.create_group("Water", [member])
    for device in (phone, member):
        wait_until_member(device, group_id)
    phone.stop()
    if not is_control:
        phone.start(offline=True)
        phone.request_json("PUT", f"/v1/groups/{group_id}/name", {"name": "Clean water"})
        phone.stop()

    # The admin loses the phone, revokes it, finds it and keeps it in a reset.
    laptop.revoke_device(phone.device_id)
    time.sleep(2)
    phone.start()
    wait_until(lambda: phone.get_identity()["is_revoked"], "the phone knows its revocation")
    time.sleep(2)
    body = {"recovery_key": laptop.recovery_key, "kept_device_ids": [phone.device_id]}
    laptop.request_json("POST", "/v1/devices/reset", body)
    wait_until_member(phone, group_id)
    time.sleep(4)
    for joiner in (first, second):
        laptop.add_members(group_id, [joiner])
        wait_until_member(joiner, group_id)
    time.sleep(2)
    laptop.stop()

    member.link_device(tablet)  # Any reason for the member to rotate.
    time.sleep(11)
    try:
        operation_id = member.send_message(group_id, "We need a boat", urgent=True)
    except HttpError as error:
        return "saved", f"status {error.status}: {error.body.decode()}"
    time.sleep(3)
    wait_until(lambda: member.get_operation(operation_id)["state"] != "queued", "it is sealed")
    return "saved", member.get_operation(operation_id)["state"]


run_scenario(run_reset)
