#!/usr/bin/env python3
"""Drained relays must keep the current epoch until the new homes have copied it."""

import re
import socket
import time

from support.client import Environment, require
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    RetentionClock,
    create_group,
    create_offline_member,
    get_address,
    get_cluster_status,
    run_operator_command,
    wait_for_texts,
    wait_until_all_saved,
    wait_until_ready,
)

MESSAGE_COUNT = 20


def find_free_address() -> str:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    clock = RetentionClock(cluster)
    bob, bob_contact = create_offline_member(cluster, "bob")
    alice = cluster.create_device("alice").start()
    group_id = create_group(alice, [bob_contact])
    texts = [f"message {index}" for index in range(MESSAGE_COUNT)]
    alice.send_batch(group_id, texts)
    wait_until_all_saved(alice)
    alice.process.kill()
    clock.advance_days(31)
    wait_until_ready(cluster)

    # The network moves to three new machines.
    result = run_operator_command(
        cluster, "network", "add-relay", *(find_free_address() for _ in range(3))
    )
    config_paths = re.findall(r"\S+relay\.toml", result.stdout)
    require(len(config_paths) == 3, f"add-relay printed {result.stdout!r} and {result.stderr!r}")
    for relay in cluster.relays:
        result = run_operator_command(cluster, "network", "drain-relay", get_address(relay))
        require(result.returncode == 0, f"drain-relay failed: {result.stderr}")
    run_operator_command(cluster, "network", "publish")
    if not IS_CONTROL:
        # The hourly sweep runs before the new homes have copied this group.
        clock.advance_days(1 / 24 + 0.001)
    for path in config_paths:
        environment.start_process(
            [environment.binary, "relay", "--config", path], environment.root / "relays.log"
        )
    time.sleep(2)
    wait_until_ready(cluster)

    missing_texts = wait_for_texts(bob.start(), group_id, texts, 20)
    print(get_cluster_status(cluster))
    missed_count = bob.request_json("GET", f"/v1/groups/{group_id}").get("missed_count")
    return not missing_texts, (
        f"expected {MESSAGE_COUNT} messages under the group's current key; "
        f"got {MESSAGE_COUNT - len(missing_texts)}, with missed_count={missed_count}"
    )


run_scenario(run)
