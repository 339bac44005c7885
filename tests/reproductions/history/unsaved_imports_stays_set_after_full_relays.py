#!/usr/bin/env python3
"""`unsaved_imports` stays above 0 long after full relays have regained space and saved the file.

Eight members each import one urgent message of their own group while all five relays are full. The
relays are restarted with space 9 s later. With --control, they are restarted but never full.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario

COURIER_COUNT, TIMEOUT_S = 8, 90


def run_import(environment, is_control):
    network = Network(environment, 5)
    reader, pairs = network.create_device("reader").start(), []
    for index in range(COURIER_COUNT):
        author, courier = (
            network.create_device(f"{name}{index}").start() for name in ("author", "courier")
        )
        group_id = author.create_group("group", [reader, courier])
        author.wait_until_saved(author.send_message(group_id, "first"))
        wait_until(lambda: courier.get_texts(group_id), f"{courier.name} has joined")
        author.stop()
        author.start(offline=True).send_message(group_id, "carried", urgent=True)
        pairs.append((courier, author.export_lines()))
        author.stop()

    for relay in network.relays:
        relay.restart(**({} if is_control else {"max_stored_bytes": 1}))
    time.sleep(4)
    for courier, lines in pairs:
        courier.import_lines(lines)
    time.sleep(9)
    for relay in network.relays:
        relay.restart()
    network.wait_until_ready()
    for group_id in reader.get_group_names():
        wait_until(lambda: "carried" in reader.get_texts(group_id), "the reader has it", 30)

    def list_counts():
        return [courier.get_status()["unsaved_imports"] for courier, _ in pairs]

    deadline = time.monotonic() + TIMEOUT_S
    while any(list_counts()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return [0] * COURIER_COUNT, list_counts()


run_scenario(run_import)
