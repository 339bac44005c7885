#!/usr/bin/env python3
"""A queued leave of a direct conversation fails if the peer has left meanwhile. Requires root.

With --control, the peer stays.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario


def run_leave(environment, is_control):
    network = Network(environment)
    user, peer = (network.create_device(name).start() for name in ("user", "peer"))
    body = {"name": "direct", "direct": True, "contacts": [peer.get_identity()["contact"]]}
    group_id = user.request_json("POST", "/v1/groups", body)["group_id"]
    user.wait_until_saved(user.send_message(group_id, "first"))
    wait_until(lambda: peer.get_texts(group_id), "the peer has joined")
    user.stop()
    user.start(offline=True)
    user.send_message(group_id, "last")
    user.remove_member(group_id, user.get_user_id())
    if not is_control:
        peer.remove_member(group_id, peer.get_user_id())
        wait_until(lambda: not peer.get_status()["unsaved"], "the peer's leave is saved")
    user.stop()
    user.start()
    deadline = time.monotonic() + 15
    while user.get_group(group_id)["membership"] != "removed" and time.monotonic() < deadline:
        time.sleep(0.2)
    group = user.get_group(group_id)
    print([change["error"] for change in group["queued_changes"]])
    return "removed", group["membership"]


run_scenario(run_leave)
