"""Acknowledgments beyond the 32nd wait until their device has uploaded all of its own messages.

Bob uploads 800 messages at 100 kbit/s. Alice sends one urgent message to each of 60 common groups.
`--control` leaves Bob's messages out.
"""

import os
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

GROUP_COUNT, DRAFT_COUNT, DEADLINE_S = 60, 800, 20


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    alice = cluster.create_device("alice").start()
    bob = RemoteDevice(cluster.create_device("bob"), link).start()
    group_ids = [alice.create_group(f"group{index}", [bob]) for index in range(GROUP_COUNT)]
    wait_until(lambda: len(bob.get_group_names()) == GROUP_COUNT, "bob has joined", 60)
    wait_until_caught_up(bob)
    time.sleep(3)
    link.set_profile(0.3, 400e3, 100e3)
    if not is_control:
        bob.send_batch(group_ids[0], [os.urandom(400).hex() for _ in range(DRAFT_COUNT)])
    time.sleep(4)
    for group_id in group_ids:
        alice.send_message(group_id, "urgent", urgent=True)
    wait_until(lambda: all("urgent" in list_texts(bob, it) for it in group_ids), "bob has all", 30)

    def count_acknowledged() -> int:
        messages = (message for group_id in group_ids for message in alice.get_messages(group_id))
        return sum(it["text"] == "urgent" and bool(it["acknowledged_by"]) for it in messages)

    measure_wait(lambda: count_acknowledged() == GROUP_COUNT, DEADLINE_S, 0.5)
    count = count_acknowledged()
    summary = f"expected {GROUP_COUNT} acknowledgments within {DEADLINE_S} s, got {count}"
    return count == GROUP_COUNT, summary


run_scenario(run_test)
