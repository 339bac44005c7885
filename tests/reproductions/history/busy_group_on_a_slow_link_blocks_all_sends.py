#!/usr/bin/env python3
"""While one group's live messages fill its downlink, a device seals no message of any group.

Requires root. The sender has 50 kbit/s in each direction and an idle uplink. Another member sends
20 messages per second to a busy group. The sender then sends one urgent message to a quiet group.
With --control, the busy group has 5 messages per second.
"""

import threading
import time

from support.client import wait_until
from support.history import Network, run_scenario

LINK_KILOBITS_PER_S = 50
SENDER_COUNT = 3
SEND_DELAY_S = 25
DEADLINE_S = 10
OBSERVATION_S = 60


def run_busy_group(environment, is_control):
    network = Network(environment)
    coordinator = network.create_device("coordinator").start()
    senders = [network.create_device(f"sender{index}").start() for index in range(SENDER_COUNT)]
    busy_group_id = coordinator.create_group("busy", senders)
    quiet_group_ids = [coordinator.create_group("quiet", [sender]) for sender in senders]
    wait_until(
        lambda: all(len(sender.get_group_names()) == 2 for sender in senders), "all have joined", 30
    )
    for sender in senders:
        sender.host.set_rate(LINK_KILOBITS_PER_S)
    time.sleep(3)
    stop_event = threading.Event()

    def send_traffic():
        rate, start_time, sent_count = 5 if is_control else 20, time.monotonic(), 0
        while not stop_event.wait(0.25):
            due_count = int(rate * (time.monotonic() - start_time)) - sent_count
            if due_count:
                coordinator.send_batch(busy_group_id, ["x" * 200] * due_count)
                sent_count += due_count

    traffic_thread = threading.Thread(target=send_traffic, daemon=True)
    traffic_thread.start()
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
    stop_event.set()
    traffic_thread.join()
    timely_count = sum(delay <= DEADLINE_S for delay in delays.values())
    return tuple(
        f"{count} urgent messages are delivered within {DEADLINE_S} s"
        for count in (SENDER_COUNT, timely_count)
    )


run_scenario(run_busy_group)
