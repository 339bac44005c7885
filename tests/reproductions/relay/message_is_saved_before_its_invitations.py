#!/usr/bin/env python3
"""A saved message must reach the group's members although its sender never connects again."""

import time

from support.client import Environment
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    create_group,
    create_offline_member,
    restart_with_limit,
    wait_for_texts,
    wait_until_ready,
)

DELIVERY_TIMEOUT_S = 30


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    bob, bob_contact = create_offline_member(cluster, "bob")
    alice = cluster.create_device("alice").start(offline=True)
    group_id = create_group(alice, [bob_contact])
    operation_id = alice.send_message(group_id, "Bridge is closed")
    if not IS_CONTROL:
        alice.export_lines()
    alice.stop()

    # Alice reaches only one relay directly, so her revocation lookup ends by its timeout.
    for relay in cluster.relays[1:]:
        restart_with_limit(relay, "max_connections", 0)
    wait_until_ready(cluster)
    operation = alice.start().wait_until_saved(operation_id, 30)
    time.sleep(0.2)
    alice.process.kill()
    for relay in cluster.relays[1:]:
        restart_with_limit(relay, "max_connections", 50_000)
    wait_until_ready(cluster)

    missing_texts = wait_for_texts(bob.start(), group_id, ["Bridge is closed"], DELIVERY_TIMEOUT_S)
    return not missing_texts, (
        f"expected 1 group and 1 message on bob, saved by {len(operation['relays'])} "
        "running relays; "
        f"got {len(bob.get_group_names())} groups and {1 - len(missing_texts)} messages"
    )


run_scenario(run)
