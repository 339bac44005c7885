#!/usr/bin/env python3
"""A connected admin must replace its provisional cutoff although a LAN peer keeps sending.

Requires root. With --control, the LAN peer sends nothing.
"""

import threading
import time

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
)

LAN_ADDRESS, TEXT = "127.0.0.1:7450", "The bridge is down"
SEND_INTERVAL_S, TIMEOUT_S = 0.5, 40


def run(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    reader, target = (cluster.create_device(name).start() for name in ("reader", "target"))
    admin, phone = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("admin", "phone")
    )
    group_id, target_id = admin.create_group("Water", [reader, target, phone]), target.get_user_id()
    for device in (reader, target, phone):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    admin.stop()
    phone.stop()
    target.wait_until_saved(target.send_message(group_id, TEXT, urgent=True))

    link.set_profile(0.6, 2e6, 5e5)  # A satellite link.
    link.is_dropping = True
    start_device(admin, "--lan-listen", LAN_ADDRESS)
    start_device(phone, "--offline", "--lan-peer", LAN_ADDRESS)
    wait_until(lambda: get_connectivity(admin)["lan_peer_count"], "the peers are connected")
    admin.remove_member(group_id, target_id)
    is_finished = threading.Event()

    def send_messages() -> None:
        while not is_control and not is_finished.wait(SEND_INTERVAL_S):
            phone.send_message(group_id, "position report")

    sender = threading.Thread(target=send_messages, daemon=True)
    sender.start()
    link.is_dropping = False
    wait_until(lambda: target_id not in reader.get_member_roles(group_id), "it is removed", 40)
    wait_until(lambda: TEXT in list_texts(admin, group_id), "the admin has the message", 20)
    time.sleep(3)

    def is_unmarked() -> bool:
        return not any(m["after_removal"] for m in reader.get_messages(group_id))

    delay_s = measure_wait(is_unmarked, TIMEOUT_S, 0.2)
    print("is_caught_up on the admin:", get_connectivity(admin)["is_caught_up"])
    is_finished.set()
    sender.join()
    result = f"still marked after {TIMEOUT_S} s" if delay_s is None else "unmarked"
    return delay_s is not None, f"expected the saved message to be unmarked; got {result}"


run_scenario(run)
