#!/usr/bin/env python3
"""After a suspension of 1 s, a device seals at once on the word of one incomplete relay.

A site with one relay and four senders loses its uplink, and the other two relays save Mallory's
removal. The senders are suspended for 1 s. The uplink returns, and they then resume and send.
With --control, the suspension lasts 8 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import wait_until
from support.history import Network, run_scenario

SENDER_COUNT, PARTITION_S = 4, 14


def run_suspension(environment, is_control):
    network = Network(environment)
    admin, mallory = (network.create_device(name).start() for name in ("admin", "mallory"))
    senders = [network.create_device(f"sender{index}").start() for index in range(SENDER_COUNT)]
    group_id = admin.create_group("group", [mallory, *senders])
    admin.wait_until_saved(admin.send_message(group_id, "before"))
    for device in (mallory, *senders):
        wait_until(lambda: device.get_texts(group_id), f"{device.name} has the first message")

    site, outside = [network.relays[0], *senders], [*network.relays[1:], admin, mallory]
    pairs = [(inner, outer) for inner in site for outer in outside]
    end_partition = network.block_packets(pairs + [pair[::-1] for pair in pairs])
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved", 30)
    time.sleep(PARTITION_S)

    for sender in senders:
        sender.process.send_signal(signal.SIGSTOP)
    time.sleep(8 if is_control else 1)
    end_partition()

    def resume_and_send(sender):
        sender.process.send_signal(signal.SIGCONT)
        sender.wait_until_saved(sender.send_message(group_id, f"from {sender.name}"), 30)

    with ThreadPoolExecutor(SENDER_COUNT) as executor:
        list(executor.map(resume_and_send, senders))
    wait_until(lambda: len(admin.get_texts(group_id)) > SENDER_COUNT, "admin has all messages", 30)
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    mallory.start()
    wait_until(
        lambda: mallory.request_json("GET", "/v1/connectivity")["is_caught_up"],
        "mallory is caught up",
        30,
    )
    time.sleep(2)
    return {"mallory reads": ["before"]}, {"mallory reads": mallory.get_texts(group_id)}


run_scenario(run_suspension)
