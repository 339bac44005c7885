#!/usr/bin/env python3
"""A LAN peer's urgent message must reach the relays while the gateway sends messages of its own.

Requires root. With --control, the gateway sends its own messages to another group.
"""

import threading
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS = "127.0.0.1:7450"
SEND_INTERVAL_S, TIMEOUT_S = 0.3, 30


def run(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    reader = cluster.create_device("reader").start()
    gateway, phone = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("gateway", "phone")
    )
    group_id, other_id = (reader.create_group(name, [gateway, phone]) for name in ("A", "B"))
    for device in (gateway, phone):
        wait_until(lambda: len(device.get_group_names()) == 2, f"{device.name} has joined")
        device.stop()
    link.set_profile(0.6, 2e6, 5e5)  # A satellite link.
    start_device(gateway, "--lan-listen", LAN_ADDRESS)
    start_device(phone, "--offline", "--lan-peer", LAN_ADDRESS)
    wait_until_caught_up(gateway)
    is_finished = threading.Event()

    def send_own_messages() -> None:
        while not is_finished.wait(SEND_INTERVAL_S):
            gateway.send_message(other_id if is_control else group_id, "position report")

    sender = threading.Thread(target=send_own_messages, daemon=True)
    sender.start()
    time.sleep(4)
    phone.send_message(group_id, "urgent", urgent=True)
    wait_until(lambda: "urgent" in list_texts(gateway, group_id), "the gateway has the message")
    delay_s = measure_wait(lambda: "urgent" in list_texts(reader, group_id), TIMEOUT_S)
    is_finished.set()
    sender.join()
    result = f"none in {TIMEOUT_S} s" if delay_s is None else f"{delay_s:.1f} s"
    return delay_s is not None and delay_s <= 10, f"expected delivery within 10 s; got {result}"


run_scenario(run)
