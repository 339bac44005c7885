#!/usr/bin/env python3
"""Drafts from a dead zone are sealed for a removed member if the old TCP connection resumes.
Requires root.

The result depends on whether a retransmission precedes a new handshake, so each sender's outage has
another length. With --control, each sender's process restarts at the end of its outage, so that no
connection resumes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.client import wait_until
from support.history import Network, run_scenario

OUTAGES_S = [round(6.0 + 0.1 * index, 1) for index in range(12)] + [
    round(12.4 + 0.2 * index, 1) for index in range(12)
]


def run_dead_zone(environment, is_control):
    network = Network(environment)
    admin, removed = (network.create_device(name).start() for name in ("admin", "removed"))
    senders = [network.create_device(f"sender{index}").start() for index in range(len(OUTAGES_S))]
    group_id = admin.create_group("group", [removed, *senders])
    wait_until(
        lambda: all(group_id in device.get_group_names() for device in (removed, *senders)),
        "all have joined",
        20,
    )
    for sender in senders:
        sender.host.set_rate(250)
    time.sleep(3)
    unblock_functions = [
        network.block_packets([(sender, None), (None, sender)]) for sender in senders
    ]
    start_time = time.monotonic()
    admin.send_batch(group_id, ["earlier traffic " + "x" * 500] * 20)
    admin.remove_member(group_id, removed.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved", 3)

    def send_during_outage(sender, outage_s, unblock_packets):
        """Return the text if it was still a draft when the link returned."""
        time.sleep(max(0, start_time + outage_s - 0.3 - time.monotonic()))
        text = f"draft after {outage_s} s"
        operation_id = sender.send_message(group_id, text)
        time.sleep(0.3)
        is_draft = sender.get_operation(operation_id)["state"] == "queued"
        if is_control:
            sender.process.kill()
            sender.start()
        unblock_packets()
        sender.wait_until_saved(operation_id, 60)
        return text if is_draft else None

    with ThreadPoolExecutor(len(senders)) as executor:
        drafts = set(executor.map(send_during_outage, senders, OUTAGES_S, unblock_functions)) - {
            None
        }
    removed.stop()
    removed.start()
    time.sleep(4)
    leaked = sorted(drafts & set(removed.get_texts(group_id)))
    return (
        f"removed member shows 0 of {len(drafts)} drafts: []",
        f"removed member shows {len(leaked)} of {len(drafts)} drafts: {leaked}",
    )


run_scenario(run_dead_zone)
