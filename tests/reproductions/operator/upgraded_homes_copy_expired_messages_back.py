#!/usr/bin/env python3
"""After an upgrade, homes copy what they have deleted from a home that deletes two days later.

With --control, the relays run the current release from the start.
"""

from __future__ import annotations

import time

from support.client import Environment, wait_until
from support.common import RelayClock, get_binary, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    first_binary = environment.binary if is_control else get_binary("HOSKA_V3_BINARY")
    clock, network = RelayClock(environment), Network(environment, binary=first_binary)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()
    sender.send_batch(group_id, [f"message {index}" for index in range(600)])
    sender.wait_until_all_saved()
    time.sleep(1.5)
    sender.stop()

    def advance_days(day_count: int) -> None:
        clock.advance_hours(day_count * 24)
        time.sleep(4)

    *other_relays, late_relay = network.relays
    late_relay.stop()
    advance_days(2)
    late_relay.start()
    network.wait_until_ready()
    advance_days(29)
    wait_until(
        lambda: all(relay.get_metrics()["expired_events_total"] for relay in other_relays),
        "two homes have deleted events",
    )
    for relay in network.relays:
        relay.stop()
    network.binary = reader.binary = environment.binary
    network.start()
    time.sleep(4)
    advance_days(3)
    advance_days(20)

    reader.start()
    wait_until(lambda: "message 599" in reader.get_texts(group_id), "the reader has synced", 20)
    time.sleep(2)
    texts = reader.get_texts(group_id)
    if "message 0" not in texts:
        return None
    return f"expected no message of the expired epoch on day 54; got {len(texts)} of 600 messages"


if __name__ == "__main__":
    run_script(check)
