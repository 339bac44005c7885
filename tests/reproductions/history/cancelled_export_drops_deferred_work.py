#!/usr/bin/env python3
"""An export that is cancelled while it waits for relays drops the work of other groups.

Requires root. During an outage, an admin removes Mallory from all groups, adds a joiner to one
group, writes to it and exports. It then writes to another group, restarts and exports again. That
client disconnects after 3 s. With --control, the client waits for the second export.
"""

import time
from contextlib import suppress

from support.client import ContractError, wait_until
from support.history import Network, run_scenario

SETTLING_TIME_S = 30


def run_export(environment, is_control):
    network = Network(environment)
    admin, bob, joiner, mallory = (
        network.create_device(name).start() for name in ("admin", "bob", "joiner", "mallory")
    )
    # An export visits topics in the order of their IDs, so the last group should follow the inbox.
    first_id, last_id = sorted(admin.create_group("group", [bob]) for _ in range(2))
    while last_id < "f8":
        last_id = max(last_id, admin.create_group("group", [bob]))
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the groups are saved", 60)
    time.sleep(3)

    end_outage = network.block_packets([(admin, None), (None, admin)])
    time.sleep(13)
    new_group_id = bob.create_group("new group", [mallory])
    bob.add_members(new_group_id, [admin], role="admin")
    admin.request_json("DELETE", f"/v1/users/{mallory.get_user_id()}/memberships")
    admin.add_members(first_id, [joiner])
    operation_id = admin.send_message(first_id, "welcome")
    admin.export_lines()

    admin.send_message(last_id, "draft")
    admin.stop()
    admin.start()
    timeout_s = 40 if is_control else 3
    with (
        suppress(ContractError),
        admin.open_response("POST", "/v1/export", b"{}", timeout_s=timeout_s) as response,
    ):
        response.read()
    time.sleep(7)
    end_outage()
    wait_until(lambda: bob.get_texts(last_id), "admin has reconnected", 30)
    time.sleep(SETTLING_TIME_S)

    bob.wait_until_saved(bob.send_message(new_group_id, "secret"))
    time.sleep(2)
    return {"mallory reads": [], "welcome": "saved"}, {
        "mallory reads": mallory.get_texts(new_group_id),
        "welcome": admin.get_operation(operation_id)["state"],
    }


run_scenario(run_export)
