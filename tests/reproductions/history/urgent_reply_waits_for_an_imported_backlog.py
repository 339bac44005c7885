#!/usr/bin/env python3
"""An urgent reply waits until the upload of an imported backlog reaches its parent. Requires root.

With --control, the urgent messages are no replies.
"""

import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

BACKLOG_LENGTH, URGENT_COUNT = 400, 5


def run_upload(environment, is_control):
    network = Network(environment)
    sender, gateway, recipient = (
        network.create_device(name).start() for name in ("sender", "gateway", "recipient")
    )
    group_id = sender.create_group("group", [gateway, recipient])
    sender.wait_until_saved(sender.send_message(group_id, "first"))
    wait_until(
        lambda: all(device.get_texts(group_id) for device in (gateway, recipient)),
        "all have joined",
    )
    gateway.stop()
    sender.stop()
    sender.start(offline=True)
    sender.send_batch(group_id, [os.urandom(150).hex() for _ in range(BACKLOG_LENGTH)])
    gateway.host.set_rate(50)
    gateway.start().import_lines(sender.export_lines())
    wait_until(lambda: len(recipient.get_texts(group_id)) > 1, "the upload has started", 20)
    start_time = time.monotonic()
    for message in gateway.get_messages(group_id)[-URGENT_COUNT:]:
        parent_id = None if is_control else message["event_id"]
        gateway.send_message(group_id, "urgent message", urgent=True, parent=parent_id)
    while (
        recipient.request_json("GET", "/v1/urgent")["count"] < URGENT_COUNT
        and time.monotonic() < start_time + 80
    ):
        time.sleep(0.2)
    delay_s = time.monotonic() - start_time
    ordinary_count = sum(not message["urgent"] for message in recipient.get_messages(group_id))
    print(f"delay: {delay_s:.1f} s; ordinary messages that arrived first: {ordinary_count}")
    return (
        "delivery within 10 s",
        "delivery within 10 s" if delay_s <= 10 else f"delivery after {delay_s:.0f} s",
    )


run_scenario(run_upload)
