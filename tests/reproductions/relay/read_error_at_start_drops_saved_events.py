#!/usr/bin/env python3
"""Reads of the log that fail only while a relay starts must not make it forget saved events."""

import time

from support.client import Environment
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    FaultInjector,
    create_group,
    create_offline_member,
    get_cluster_status,
    get_log_path,
    restart_relay,
    wait_for_texts,
    wait_until_all_saved,
)

MESSAGE_COUNT = 300
DELIVERY_TIMEOUT_S = 20


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    survivor, second, third = cluster.relays
    faults = FaultInjector(survivor)
    third.process.kill()
    bob, bob_contact = create_offline_member(cluster, "bob")
    alice = cluster.create_device("alice").start()
    group_id = create_group(alice, [bob_contact])
    texts = [f"message {index}" for index in range(MESSAGE_COUNT)]
    alice.send_batch(group_id, texts)
    wait_until_all_saved(alice)
    alice.process.kill()
    second.erase_data()
    survivor.process.kill()
    saved_log = get_log_path(survivor).read_bytes()

    # A relay that refuses to start while reads fail is correct, and is started again afterwards.
    if not IS_CONTROL:
        faults.fail_reads()
    survivor.restart()
    time.sleep(2)
    faults.restore_reads()
    if not survivor.process.is_running():
        survivor.restart()
    restart_relay(second)
    restart_relay(third)

    # Traffic in another group flushes the index, so that later starts do not read that range again.
    carol = cluster.create_device("carol").start()
    carol.send_batch(create_group(carol, []), ["other"] * 2000)
    wait_until_all_saved(carol)
    restart_relay(survivor)

    bob.start()
    missing_texts = wait_for_texts(bob, group_id, texts, DELIVERY_TIMEOUT_S)
    print(get_cluster_status(cluster))
    print(
        "the surviving log still has every saved byte:",
        get_log_path(survivor).read_bytes().startswith(saved_log),
    )
    return (
        not missing_texts,
        f"expected {MESSAGE_COUNT} saved messages; got {MESSAGE_COUNT - len(missing_texts)}",
    )


run_scenario(run)
