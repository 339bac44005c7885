#!/usr/bin/env python3
"""A sender that starts just after a removal was saved seals for the removed member.

Requires root. One of five relays has lost its links to two others, and every device reaches every
relay. That relay is the admin's edge, and the two others are the sender's edge and standby. Only
groups with both of those as homes are affected, so the script tries several. With --control, no
link is cut.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import require, wait_until
from support.history import Network, run_command, run_scenario

GROUP_COUNT = 16
MAX_CANDIDATE_COUNT = 100


def run_cut_links(environment, is_control):
    network = Network(environment, 5)
    command = [environment.binary, "cluster", "status", "--json", "--data-dir", network.directory]
    statuses = json.loads(run_command(*command))["relays"]
    ids = {status["address"].partition(":")[0]: status["id"] for status in statuses}
    relays = {ids[relay.host.address]: relay for relay in network.relays}

    def get_connections(device):
        """Return the edge and the standby, or None until the device has both."""
        connectivity = device.request_json("GET", "/v1/connectivity")
        keys = [connectivity["edge"], connectivity["standby"]]
        return [relays[key] for key in keys] if all(keys) else None

    sender = network.create_device("sender").start()
    sender_relays = wait_until(lambda: get_connections(sender), "the sender has a standby")
    for _ in range(MAX_CANDIDATE_COUNT):
        admin = network.create_device("admin").start()
        faulty_relay = wait_until(
            lambda admin=admin: get_connections(admin), "the admin has a standby"
        )[0]
        if faulty_relay not in sender_relays:
            break
        admin.stop()
    require(faulty_relay not in sender_relays, "every admin shares its edge with the sender")
    removed = network.create_device("removed").start()
    removed_user_id = removed.get_user_id()
    group_ids = [admin.create_group("group", [removed, sender]) for _ in range(GROUP_COUNT)]
    wait_until(
        lambda: all(len(device.get_group_names()) == GROUP_COUNT for device in (removed, sender)),
        "all have joined",
        60,
    )
    sender.stop()
    if not is_control:
        network.block_packets(
            [pair for r in sender_relays for pair in ((faulty_relay, r), (r, faulty_relay))]
        )
    time.sleep(6)

    def is_removal_saved(group_id):
        is_removed = removed_user_id not in admin.get_member_roles(group_id)
        return is_removed and admin.get_status()["unsaved"] == 0

    with ThreadPoolExecutor(1) as executor:
        for group_id in group_ids:
            # The call can return seconds after the removal is saved.
            call = executor.submit(admin.remove_member, group_id, removed_user_id)
            wait_until(lambda g=group_id: is_removal_saved(g), "the removal is saved", 20, 0.01)
            sender.start()
            sender.wait_until_saved(sender.send_message(group_id, "secret"), 40)
            sender.stop()
            call.result()
    removed.stop()
    removed.start()
    time.sleep(6)
    leak_count = sum("secret" in removed.get_texts(group_id) for group_id in group_ids)
    return tuple(
        f"the removed member shows {count} of {GROUP_COUNT} messages" for count in (0, leak_count)
    )


run_scenario(run_cut_links)
