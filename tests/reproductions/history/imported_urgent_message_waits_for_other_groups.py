#!/usr/bin/env python3
"""An imported urgent message waits for the imported control events of other groups. Requires root.

With --control, the earlier import has 500 ordinary messages instead of eight new groups.
"""

import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

GROUP_COUNT, MEMBER_COUNT, CONTROL_MESSAGE_COUNT = 8, 30, 500


def run_upload(environment, is_control):
    network = Network(environment)
    sender, gateway, recipient = (
        network.create_device(name).start() for name in ("sender", "gateway", "recipient")
    )
    group_id = sender.create_group("group", [gateway, recipient])
    sender.wait_until_saved(sender.send_message(group_id, "first"))
    for device in (gateway, recipient):
        wait_until(lambda: device.get_texts(group_id), f"{device.name} has joined")
    gateway.stop()
    sender.stop()
    sender.start(offline=True)
    gateway.host.set_rate(50)
    gateway.start()
    if is_control:
        sender.send_batch(group_id, [os.urandom(150).hex() for _ in range(CONTROL_MESSAGE_COUNT)])
    else:
        members = [network.create_device("member").start(offline=True) for _ in range(MEMBER_COUNT)]
        for _ in range(GROUP_COUNT):
            sender.create_group("new group", members)
    time.sleep(4)
    gateway.import_lines(sender.export_lines())
    time.sleep(5)
    sender.send_message(group_id, "urgent message", urgent=True)
    gateway.import_lines(sender.export_lines())
    start_time = time.monotonic()
    while not recipient.request_json("GET", "/v1/urgent")["count"]:
        if time.monotonic() > start_time + 60:
            return "delivery within 10 s", "no delivery after 60 s"
        time.sleep(0.2)
    delay_s = time.monotonic() - start_time
    print(f"delay: {delay_s:.1f} s")
    return (
        "delivery within 10 s",
        "delivery within 10 s" if delay_s <= 10 else f"delivery after {delay_s:.0f} s",
    )


run_scenario(run_upload)
