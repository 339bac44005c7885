#!/usr/bin/env python3
"""A relay with a new disk must not report `ready` before it has copied the other homes' events."""

import time

from support.client import Environment, Relay, wait_until
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    create_group,
    enter_network_namespace,
    get_relay_status,
    limit_loopback_rate,
    parse_event_count,
    restart_relay,
    run_operator_command,
    wait_until_all_saved,
    wait_until_ready,
)

GROUP_COUNT = 64
TEXTS = ["x" * 16_000] * 125


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    alice = cluster.create_device("alice").start()
    for _ in range(GROUP_COUNT):
        alice.send_batch(create_group(alice, []), TEXTS)
    wait_until_all_saved(alice, 120)
    alice.process.kill()
    time.sleep(2)
    expected_count = max(
        parse_event_count(get_relay_status(cluster, relay)) for relay in cluster.relays
    )
    if not IS_CONTROL:
        limit_loopback_rate("20mbit")

    def replace_disk(relay: Relay) -> int:
        """Return the relay's event count at the time when `cluster status` first exits with 0."""
        relay.erase_data()
        restart_relay(relay)
        wait_until(
            lambda: run_operator_command(cluster, "cluster", "status").returncode == 0,
            "all are ready",
            240,
            1,
        )
        print(status := get_relay_status(cluster, relay))
        return parse_event_count(status)

    ready_count = replace_disk(cluster.relays[0])
    if ready_count == expected_count:
        return True, f"expected and got {expected_count} events on the relay that reports ready"

    # An operator who trusts that status replaces the next disks.
    for relay in cluster.relays[1:]:
        replace_disk(relay)
    limit_loopback_rate("10gbit")
    time.sleep(5)
    wait_until_ready(cluster)
    final_count = max(
        parse_event_count(get_relay_status(cluster, relay)) for relay in cluster.relays
    )
    return False, (
        f"expected {expected_count} events on the relay that reports ready; got {ready_count}, "
        f"and {final_count} in the network after replacing all disks one at a time"
    )


enter_network_namespace()
run_scenario(run)
