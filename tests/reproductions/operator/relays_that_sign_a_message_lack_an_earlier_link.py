#!/usr/bin/env python3
"""A device whose link only two lost relays have saved never gets a message that others have.

With --control, the first two relays return.
"""

from __future__ import annotations

from support.client import Environment
from support.common import poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, 6).start()
    sender = network.create_device("sender").start()
    sibling = network.create_device("sibling", ["--link"]).start(offline=True)
    group_id = sender.create_group("Water", [])
    sender.wait_until_all_saved()
    for relay in network.relays[2:]:
        relay.process.kill()
    sender.link_device(sibling)
    sibling.stop()
    sender.wait_until_saved(sender.send_message(group_id, "after the link"), 60)
    for relay in network.relays[:2]:
        relay.process.kill()
    for relay in network.relays[2:]:
        relay.start()
    sender.wait_until_saved(sender.send_message(group_id, "saved"), 60)
    sender.process.kill()
    for relay in network.relays[:2] if is_control else []:
        relay.start()
    sibling.start()

    def has_message() -> bool:
        return group_id in sibling.get_group_names() and "saved" in sibling.get_texts(group_id)

    if poll_until(has_message, 20):
        return None
    return f"expected the saved message on the linked device; its user is {sibling.get_user_id()}"


run_script(check)
