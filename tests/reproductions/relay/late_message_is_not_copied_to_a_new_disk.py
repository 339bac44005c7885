#!/usr/bin/env python3
"""A message that was saved 8 days ago must survive the replacement of one disk after another."""

import time

from support.client import Environment, require
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    RetentionClock,
    create_group,
    create_offline_member,
    get_cluster_status,
    get_texts,
    restart_relay,
    wait_for_texts,
    wait_until_all_saved,
    wait_until_ready,
)

OTHER_GROUP_COUNT = 400


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    clock = RetentionClock(cluster)
    alice, dave, erin = (cluster.create_device(name).start() for name in ("alice", "dave", "erin"))
    bob, bob_contact = create_offline_member(cluster, "bob")
    # A relay pulls 32 topics at a time. One in a late partition follows the scans of both peers.
    while (
        int(
            (group_id := create_group(alice, [bob_contact, dave.get_identity()["contact"]]))[-4:],
            16,
        )
        % 1024
        < 700
    ):
        pass
    for _ in range(OTHER_GROUP_COUNT):
        erin.create_group("Other", [])
    alice.send_message(group_id, "first")
    require(
        not wait_for_texts(dave, group_id, ["first"], 20), "dave does not show the first message"
    )

    # Dave's message is sealed, and then he has no connection for 31 days.
    dave.stop()
    dave.start(offline=True)
    operation_id = dave.send_message(group_id, "late")
    dave.export_lines()
    dave.stop()
    alice.add_members(group_id, [erin])
    for device in (alice, erin):
        wait_until_all_saved(device)
        device.stop()
    clock.advance_days(31)
    dave.start().wait_until_saved(operation_id, 30)
    wait_until_ready(cluster)
    dave.process.kill()
    clock.advance_days(8)
    wait_until_ready(cluster)
    print(get_cluster_status(cluster))

    for relay in [] if IS_CONTROL else cluster.relays:
        relay.erase_data()
        restart_relay(relay)
        time.sleep(2)
        wait_until_ready(cluster)
    print(get_cluster_status(cluster))
    missing_texts = wait_for_texts(bob.start(), group_id, ["late"], 20)
    return not missing_texts, (
        "expected the message that was saved 8 days ago with a retention of 30 days; "
        f"got {sorted(get_texts(bob, group_id))}"
    )


run_scenario(run)
