#!/usr/bin/env python3
"""A relay that has signed for a saved message survives, and members never find the message.

Requires root. The sender and the disks of the four other relays are lost after `unsaved` has
reached 0. With --control, the members have connected once before the message.
"""

import json
import time

from support.client import wait_until
from support.history import Network, clear_directory, run_command, run_scenario

MEMBER_COUNT = 16
DELIVERY_TIMEOUT_S = 25
TEXT = "Bridge is closed"


def run_disk_loss(environment, is_control):
    network = Network(environment, 5)
    members = [network.create_device(f"m{i}") for i in range(MEMBER_COUNT)]
    for member in members:
        member.start(offline=not is_control)
    sender = network.create_device("sender").start()
    group_id = sender.create_group("group", members)
    if is_control:
        wait_until(lambda: all(group_id in m.get_group_names() for m in members), "all have joined")
    for member in members:
        member.stop()
    operation = sender.wait_until_saved(sender.send_message(group_id, TEXT))
    wait_until(lambda: sender.get_status()["unsaved"] == 0, "`unsaved` is 0")
    time.sleep(3)
    sender.process.kill()

    command = [environment.binary, "cluster", "status", "--json", "--data-dir", network.directory]
    addresses = {r["id"]: r["address"] for r in json.loads(run_command(*command))["relays"]}
    surviving_address = addresses[operation["relays"][0]].partition(":")[0]
    lost_relays = [relay for relay in network.relays if relay.host.address != surviving_address]
    for relay in lost_relays:
        relay.process.kill()
        clear_directory(relay.data_directory)
    for relay in lost_relays:
        relay.restart()
    network.wait_until_ready()
    for member in members:
        member.start()

    def count_recipients():
        return sum(TEXT in member.get_texts(group_id) for member in members)

    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while count_recipients() < MEMBER_COUNT and time.monotonic() < deadline:
        time.sleep(0.5)
    return (
        f"{MEMBER_COUNT} members show the saved message",
        f"{count_recipients()} members show the saved message",
    )


run_scenario(run_disk_loss)
