#!/usr/bin/env python3
"""A joiner that got a reply before its upgrade cannot save its own once the thread has expired.

With --control, the current release also receives the reply.
"""

from __future__ import annotations

import time

from support.client import Environment, wait_until
from support.common import RelayClock, get_binary, poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    first_binary = environment.binary if is_control else get_binary("HOSKA_V3_BINARY")
    clock, network = RelayClock(environment), Network(environment, binary=first_binary)
    network.command_prefix = clock.command_prefix
    network.start()
    author, joiner = (network.create_device(name).start() for name in ("author", "joiner"))
    group_id, parent_id = author.create_group("Water", []), None
    for text in ("first", "second", "third"):
        if text == "third":
            author.add_members(group_id, [joiner])
        operation_id = author.send_message(group_id, text, parent=parent_id)
        parent_id = author.wait_until_saved(operation_id)["event_id"]
    author.send_batch(group_id, [f"message {index}" for index in range(600)])
    author.wait_until_all_saved()
    joiner.wait_until_joined(group_id)
    wait_until(lambda: len(joiner.get_texts(group_id)) == 601, "the joiner has its messages")

    for node in (author, joiner, *network.relays):
        node.stop()
    network.binary = joiner.binary = environment.binary
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    joiner.start()
    time.sleep(3)
    clock.advance_hours(31 * 24)
    for relay in network.relays:
        wait_until(
            lambda: relay.get_metrics()["expired_events_total"], "the thread has expired", 30
        )
    network.wait_until_ready()

    operation_id = joiner.send_message(group_id, "reply", parent=parent_id)
    if poll_until(lambda: joiner.get_operation(operation_id)["state"] == "saved", 20):
        return None
    return f"expected `saved`; got {joiner.get_operation(operation_id)}"


if __name__ == "__main__":
    run_script(check)
