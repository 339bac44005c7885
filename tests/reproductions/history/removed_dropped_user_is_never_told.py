#!/usr/bin/env python3
"""After an admin removes a dropped user, that user stays `dropped` and its sends stay `queued`.
Requires root.

With --control, the admin readmits the user before it removes it.
"""

import time

from support.client import HttpError, wait_until
from support.history import Network, run_scenario


def run_removal(environment, is_control):
    network = Network(environment)
    creator, admin, member, joiner = (
        network.create_device(n).start() for n in ("creator", "admin", "member", "joiner")
    )
    admin_id, joiner_id = admin.get_user_id(), joiner.get_user_id()
    group_id = creator.create_group("group", [member])
    creator.add_members(group_id, [admin], role="admin")
    wait_until(lambda: group_id in admin.get_group_names(), "the admin has joined")

    def get_membership():
        return group_id in joiner.get_group_names() and joiner.get_group(group_id)["membership"]

    # An offline admin adds the joiner and is removed before it reconnects, which drops the joiner.
    admin.stop()
    admin.start(offline=True).add_members(group_id, [joiner])
    # An export seals the queued addition.
    admin.export_lines()
    admin.stop()
    creator.remove_member(group_id, admin_id)
    admin.start()
    wait_until(
        lambda: creator.get_group(group_id)["dropped_users"], "the creator lists a dropped user", 20
    )
    wait_until(lambda: get_membership() == "dropped", "the joiner is told that it is dropped", 20)
    time.sleep(5)
    if is_control:
        creator.request_json("POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [joiner_id]})
        wait_until(lambda: get_membership() == "member", "the joiner is a member", 20)
    creator.remove_member(group_id, joiner_id)
    wait_until(lambda: not member.get_group(group_id)["dropped_users"], "no user is dropped")

    deadline = time.monotonic() + 30
    while get_membership() != "removed" and time.monotonic() < deadline:
        time.sleep(0.5)
    try:
        state = joiner.get_operation(joiner.send_message(group_id, "text"))["state"]
    except HttpError:
        state = "failed"
    return "membership=removed, send failed", f"membership={get_membership()}, send {state}"


run_scenario(run_removal)
