#!/usr/bin/env python3
"""A removal just after a message was saved marks that message `after_removal` for good.

Requires root. One of five relays has lost its links to two others, and every device reaches every
relay. That relay is the member's edge, and the two others are the admin's edge and standby. Only
groups with both of those as homes are affected, so the script tries several. With --control, no
link is cut.
"""

import json
import time

from support.client import require, wait_until
from support.history import Network, run_command, run_scenario

GROUP_COUNT = 48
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

    admin = network.create_device("admin").start()
    admin_relays = wait_until(lambda: get_connections(admin), "the admin has a standby")
    for _ in range(MAX_CANDIDATE_COUNT):
        member = network.create_device("member").start()
        faulty_relay = wait_until(
            lambda member=member: get_connections(member), "the member has a standby"
        )[0]
        if faulty_relay not in admin_relays:
            break
        member.stop()
    require(faulty_relay not in admin_relays, "every member shares its edge with the admin")
    member_user_id = member.get_user_id()
    group_ids = [admin.create_group("group", [member]) for _ in range(GROUP_COUNT)]
    wait_until(lambda: len(member.get_group_names()) == GROUP_COUNT, "the member has joined", 60)
    if not is_control:
        network.block_packets(
            [pair for r in admin_relays for pair in ((faulty_relay, r), (r, faulty_relay))]
        )
    time.sleep(6)
    for group_id in group_ids:
        member.wait_until_saved(member.send_message(group_id, "Bridge is closed", urgent=True), 40)
        admin.remove_member(group_id, member_user_id)
    wait_until(
        lambda: all(admin.get_texts(group_id) for group_id in group_ids),
        "the admin has every message",
        60,
    )
    time.sleep(15)
    marked_count = sum(admin.get_messages(group_id)[0]["after_removal"] for group_id in group_ids)
    return tuple(
        f"{count} of {GROUP_COUNT} saved messages are marked" for count in (0, marked_count)
    )


run_scenario(run_cut_links)
