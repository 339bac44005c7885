#!/usr/bin/env python3
"""A key event from a LAN peer that joined later lacks the device's wrap, and is never replaced.

Requires root. With --control, the author's device reaches the LAN before the joiner's does.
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
    names = ("author", "reader", "first joiner", "second joiner")
    author, reader, first, joiner = (network.create_device(name).start() for name in names)
    group_id = author.create_group("Water", [reader])
    wait_until(lambda: group_id in reader.get_group_names(), "the reader has joined")
    reader.stop()
    author.add_members(group_id, [first])
    author.wait_until_saved(author.send_message(group_id, "saved", urgent=True))
    author.add_members(group_id, [joiner])
    wait_until(lambda: group_id in joiner.get_group_names(), "the second joiner has joined")
    time.sleep(2)
    for device in (author, first, joiner):
        device.stop()

    start_on_lan(reader)
    peers = [author, joiner] if is_control else [joiner, author]
    start_on_lan(peers[0], [reader])
    time.sleep(3)
    start_on_lan(peers[1], [reader, peers[0]])
    deadline = time.monotonic() + 30
    while not reader.get_texts(group_id) and time.monotonic() < deadline:
        time.sleep(0.2)
    print(reader.request_json("GET", "/v1/connectivity")["lan_peer_count"], "LAN peers")
    print(reader.request_json("GET", "/v1/held"))
    return ["saved"], reader.get_texts(group_id)


run_scenario(run_lan)
