#!/usr/bin/env python3
"""A moved data directory never sends its drafts while two of six relays are down.

Requires root. Later messages of the same device and group are saved at once. With --control, one
relay is down.
"""

import shutil
import time

from support.client import wait_until
from support.history import Network, run_scenario

SAVE_TIMEOUT_S = 60


def run_move(environment, is_control):
    network = Network(environment, 6)
    recipient, sender = (network.create_device(name).start() for name in ("recipient", "sender"))
    group_id = recipient.create_group("group", [sender])
    wait_until(lambda: group_id in sender.get_group_names(), "the sender has joined", 30)
    sender.stop()
    operation_id = sender.start(offline=True).send_message(group_id, "Need water", urgent=True)
    sender.stop()
    original_directory = sender.data_directory
    sender.data_directory = environment.allocate_path("moved")
    shutil.copytree(original_directory, sender.data_directory)
    shutil.rmtree(original_directory)
    for relay in network.relays[: 1 if is_control else 2]:
        relay.process.kill()
    time.sleep(8)

    sender.start()
    deadline = time.monotonic() + SAVE_TIMEOUT_S
    while (
        sender.get_operation(operation_id)["state"] not in ("saved", "failed")
        and time.monotonic() < deadline
    ):
        time.sleep(0.5)
    operation = sender.get_operation(operation_id)
    sender.wait_until_saved(sender.send_message(group_id, "later message"), 20)
    if operation["state"] in ("saved", "failed"):
        return "saved or failed", "saved or failed"
    return "saved or failed", f"{operation['state']} after {SAVE_TIMEOUT_S} s: {operation['error']}"


run_scenario(run_move)
