#!/usr/bin/env python3
"""A device must report the messages that retention has deleted, also after disks were replaced."""

import time

from support.client import Environment, require
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    RetentionClock,
    create_group,
    create_offline_member,
    get_texts,
    restart_relay,
    wait_for_texts,
    wait_until_all_saved,
    wait_until_ready,
)

MESSAGE_COUNT = 20


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    clock = RetentionClock(cluster)
    bob, bob_contact = create_offline_member(cluster, "bob")
    alice, carol = (cluster.create_device(name).start() for name in ("alice", "carol"))
    group_id = create_group(alice, [bob_contact])
    alice.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    wait_until_all_saved(alice)
    alice.add_members(group_id, [carol])
    alice.send_message(group_id, "current")
    wait_until_all_saved(alice)
    for device in (alice, carol):
        device.stop()
    clock.advance_days(31)
    wait_until_ready(cluster)

    for relay in [] if IS_CONTROL else cluster.relays:
        relay.erase_data()
        restart_relay(relay)
        time.sleep(2)
        wait_until_ready(cluster)
    require(
        not wait_for_texts(bob.start(), group_id, ["current"], 20),
        "bob does not show the current epoch",
    )
    time.sleep(10)
    missed_count = bob.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]
    absent_count = MESSAGE_COUNT + 1 - len(get_texts(bob, group_id))
    return missed_count == absent_count, f"expected missed_count={absent_count}; got {missed_count}"


run_scenario(run)
