#!/usr/bin/env python3
"""While a device downloads one file over a slow link, it seals no message of any group.

Requires root. Each sender has 50 kbit/s in each direction, opens a file of 1 MiB, and 15 s later
sends one urgent message to another group. With --control, it does not open the file.
"""

import json
import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

LINK_KILOBITS_PER_S = 50
FILE_SIZE = 1 << 20
SENDER_COUNT = 4
SEND_DELAY_S = 15
DEADLINE_S = 10
OBSERVATION_S = 90


def run_download(environment, is_control):
    network = Network(environment)
    coordinator = network.create_device("coordinator").start()
    senders = [network.create_device(f"sender{index}").start() for index in range(SENDER_COUNT)]
    file_group_id = coordinator.create_group("maps", senders)
    quiet_group_ids = [coordinator.create_group("quiet", [sender]) for sender in senders]
    path = f"/v1/groups/{file_group_id}/files?name=map.bin&text=map"
    with coordinator.open_response("POST", path, os.urandom(FILE_SIZE)) as response:
        operation_id = json.loads(response.read())["operation_id"]
    event_id = coordinator.wait_until_saved(operation_id, 30)["event_id"]
    wait_until(
        lambda: all(
            len(sender.get_group_names()) == 2 and sender.get_texts(file_group_id)
            for sender in senders
        ),
        "all have joined",
        30,
    )
    for sender in senders:
        sender.host.set_rate(LINK_KILOBITS_PER_S)
    time.sleep(3)
    if not is_control:
        for sender in senders:
            sender.request_json("GET", f"/v1/groups/{file_group_id}/messages/{event_id}/attachment")
    time.sleep(SEND_DELAY_S)

    send_times, operation_ids, delays = [], [], {}
    for sender, group_id in zip(senders, quiet_group_ids, strict=True):
        send_times.append(time.monotonic())
        operation_ids.append(sender.send_message(group_id, "Need evacuation", urgent=True))
    while len(delays) < SENDER_COUNT and time.monotonic() < send_times[-1] + OBSERVATION_S:
        for index, group_id in enumerate(quiet_group_ids):
            if index not in delays and coordinator.get_texts(group_id):
                delays[index] = time.monotonic() - send_times[index]
        time.sleep(0.2)
    for index, sender in enumerate(senders):
        operation = sender.get_operation(operation_ids[index])
        outcome = f"after {delays[index]:.1f} s" if index in delays else f"not in {OBSERVATION_S} s"
        print(
            f"{sender.name}: delivered {outcome}; state {operation['state']}, "
            f"error {operation['error']}"
        )
    timely_count = sum(delay <= DEADLINE_S for delay in delays.values())
    return tuple(
        f"{count} urgent messages are delivered within {DEADLINE_S} s"
        for count in (SENDER_COUNT, timely_count)
    )


run_scenario(run_download)
