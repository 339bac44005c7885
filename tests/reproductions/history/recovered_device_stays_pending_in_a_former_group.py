#!/usr/bin/env python3
"""A recovered device lists its user as a member of a group from which that user was removed.
Requires root.

With --control, the device is recovered before the removal.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario


def run_recovery(environment, is_control):
    network = Network(environment)
    admin, member, phone = (
        network.create_device(name).start() for name in ("admin", "member", "user")
    )
    user_id = phone.get_user_id()
    group_id = admin.create_group("group", [member, phone])
    wait_until(
        lambda: all(group_id in device.get_group_names() for device in (member, phone)),
        "all have joined",
    )
    admin.add_members(
        group_id, [network.create_device("joiner").start()]
    )  # Any key after the user's grant suffices.
    admin.wait_until_saved(admin.send_message(group_id, "before the removal"))

    def recover_device():
        phone.process.kill()
        device = network.create_device("user", recovery_key=phone.recovery_key).start()
        time.sleep(6)
        return device

    recovered = recover_device() if is_control else None
    admin.remove_member(group_id, user_id)
    admin.wait_until_saved(admin.send_message(group_id, "after the removal"))
    recovered = recovered or recover_device()

    def get_view():
        if group_id not in recovered.get_group_names():
            return "not a member"
        group = recovered.get_group(group_id)
        is_listed = user_id in recovered.get_member_roles(group_id)
        if group["membership"] == "removed" and not is_listed:
            return "not a member"
        missing = recovered.request_json("GET", "/v1/held")["missing"]
        request_count = max((item["request_count"] for item in missing), default=0)
        return (
            f"membership={group['membership']}, user in members={is_listed}, key "
            f"requests={request_count}"
        )

    deadline = time.monotonic() + 30
    while get_view() != "not a member" and time.monotonic() < deadline:
        time.sleep(0.5)
    return "not a member", get_view()


run_scenario(run_recovery)
