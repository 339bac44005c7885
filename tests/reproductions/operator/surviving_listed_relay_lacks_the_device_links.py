#!/usr/bin/env python3
"""Devices that were linked before a saved message never get it, although a listed relay survives.

With --control, the linked devices connect once before the message is sent.
"""

from __future__ import annotations

import shutil

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network

DEVICE_COUNT = 10


def check(environment: Environment, is_control: bool, relay_count: int = 6) -> str | None:
    network = Network(environment, relay_count).start()
    sender = network.create_device("sender").start()
    siblings = [
        network.create_device(f"sibling{index}", ["--link"]).start(offline=not is_control)
        for index in range(DEVICE_COUNT)
    ]
    for sibling in siblings:
        sender.link_device(sibling)
        if is_control:
            wait_until(sibling.get_user_id, "the device is linked")
        sibling.stop()
    group_id = sender.create_group("Water", [])
    operation = sender.wait_until_saved(sender.send_message(group_id, "saved"), 30)
    sender.wait_until_all_saved()
    sender.process.kill()
    for relay in network.relays:
        relay.process.kill()
        if relay.id != operation["relays"][0]:
            shutil.rmtree(relay.data_directory)
    network.start()
    for sibling in siblings:
        sibling.start()

    def count_recipients() -> int:
        members = [sibling for sibling in siblings if group_id in sibling.get_group_names()]
        return sum("saved" in member.get_texts(group_id) for member in members)

    if poll_until(lambda: count_recipients() == DEVICE_COUNT, 20):
        return None
    unlinked_count = sum(sibling.get_user_id() is None for sibling in siblings)
    return (
        f"expected the saved message on {DEVICE_COUNT} devices; got it on {count_recipients()}, "
        f"and {unlinked_count} are not linked"
    )


if __name__ == "__main__":
    run_script(check)
