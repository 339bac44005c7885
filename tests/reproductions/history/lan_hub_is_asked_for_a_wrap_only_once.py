#!/usr/bin/env python3
"""A device asks its LAN peer for a missing wrap only once, although the peer obtains it later.

The hub meets a later joiner, whose key events have no wraps, and then the author. The reader's only
peer is the hub. With --control, the author reaches the hub before the joiner does.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario

LAN_PORT = 7450


def start_on_lan(device, peers=()):
    options = [f"--lan-listen 0.0.0.0:{LAN_PORT}"]
    options += [f"--lan-peer {peer.host.address}:{LAN_PORT}" for peer in peers]
    device.start(True, ["sh", "-c", 'exec "$@" ' + " ".join(options), "sh"])


def run_lan(environment, is_control):
    network = Network(environment)
    names = ("author", "hub", "reader", "first", "second")
    author, hub, reader, first, joiner = (network.create_device(name).start() for name in names)
    group_id = author.create_group("Water", [hub, reader])
    for device in (hub, reader):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
        device.stop()
    author.add_members(group_id, [first])
    operation = author.wait_until_saved(author.send_message(group_id, "saved", urgent=True))
    author.add_members(group_id, [joiner])
    author.send_message(group_id, "reply", parent=operation["event_id"])
    wait_until(lambda: joiner.get_texts(group_id), "the second joiner has the reply")
    time.sleep(2)
    for device in (author, first, joiner):
        device.stop()

    start_on_lan(hub)
    start_on_lan(reader, [hub])
    for peer in [author, joiner] if is_control else [joiner, author]:
        start_on_lan(peer, [hub])
        time.sleep(4)
    wait_until(lambda: "saved" in hub.get_texts(group_id), "the hub shows the message", 20)
    author.send_message(group_id, "live")
    deadline = time.monotonic() + 40
    while len(reader.get_texts(group_id)) < 3 and time.monotonic() < deadline:
        time.sleep(0.2)
    print(reader.request_json("GET", "/v1/connectivity")["lan_peer_count"], "LAN peers")
    print(reader.request_json("GET", "/v1/held"))
    return ["saved", "reply", "live"], reader.get_texts(group_id)


run_scenario(run_lan)
