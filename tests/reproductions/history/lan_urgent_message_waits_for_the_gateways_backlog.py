#!/usr/bin/env python3
"""A LAN peer's urgent message waits for the gateway's ordinary backlog. Requires root.

With --control, the gateway has one message instead of a backlog.
"""

import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

BACKLOG_LENGTH, LAN_PORT = 400, 7450


def build_prefix(options):
    return ["sh", "-c", f'exec "$@" {options}', "sh"]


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
    sender.host = gateway.host  # The LAN is the loopback interface, which is not shaped.
    sender.start(True, build_prefix(f"--lan-listen 0.0.0.0:{LAN_PORT}"))
    gateway.host.set_rate(50)
    gateway.start(False, build_prefix(f"--lan-peer 127.0.0.1:{LAN_PORT}"))
    backlog_length = 1 if is_control else BACKLOG_LENGTH
    gateway.send_batch(group_id, [os.urandom(150).hex() for _ in range(backlog_length)])
    wait_until(lambda: len(recipient.get_texts(group_id)) > 1, "the upload has started", 20)
    time.sleep(3)
    sender.send_message(group_id, "urgent message", urgent=True)
    wait_until(lambda: gateway.request_json("GET", "/v1/urgent")["count"], "the gateway has it")
    start_time = time.monotonic()
    while not recipient.request_json("GET", "/v1/urgent")["count"]:
        if time.monotonic() > start_time + 45:
            return "delivery within 10 s", "no delivery after 45 s"
        time.sleep(0.2)
    delay_s = time.monotonic() - start_time
    print(f"delay: {delay_s:.1f} s")
    return (
        "delivery within 10 s",
        "delivery within 10 s" if delay_s <= 10 else f"delivery after {delay_s:.0f} s",
    )


run_scenario(run_upload)
