#!/usr/bin/env python3
"""One unreadable 4 KiB block on the surviving relay must cost only the records that overlap it."""

import time

from support.client import Environment
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    BLOCK_LENGTH,
    FaultInjector,
    create_group,
    create_offline_member,
    get_cluster_status,
    get_texts,
    read_records,
    restart_relay,
    wait_until_all_saved,
)

MESSAGE_COUNT = 3000
DELIVERY_TIMEOUT_S = 30


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    survivor, second, third = cluster.relays
    faults = FaultInjector(survivor)
    restart_relay(survivor)
    third.process.kill()
    bob, bob_contact = create_offline_member(cluster, "bob")
    alice = cluster.create_device("alice").start()
    group_id = create_group(alice, [bob_contact])
    texts = [f"message {index}" for index in range(MESSAGE_COUNT)]
    alice.send_batch(group_id, texts)
    wait_until_all_saved(alice)
    alice.process.kill()
    second.erase_data()

    # Select a block in the middle of the log that has only messages, so no dependency is lost.
    records = read_records(survivor)
    for start in range(
        records[-1].end // 2 // BLOCK_LENGTH * BLOCK_LENGTH, records[-1].end, BLOCK_LENGTH
    ):
        overlapping = [
            record
            for record in records
            if record.offset < start + BLOCK_LENGTH and record.end > start
        ]
        if all(record.is_message for record in overlapping):
            break
    lost_count = 0 if IS_CONTROL else len(overlapping)
    if not IS_CONTROL:
        faults.fail_reads(start, start + BLOCK_LENGTH)

    restart_relay(second)
    restart_relay(third)
    bob.start()
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while (
        len(get_texts(bob, group_id)) < MESSAGE_COUNT - lost_count and time.monotonic() < deadline
    ):
        time.sleep(0.5)
    shown_count = len(get_texts(bob, group_id))
    time.sleep(3)
    print(get_cluster_status(cluster))
    copied_count = sum(record.is_message for record in read_records(second))
    return min(shown_count, copied_count) >= MESSAGE_COUNT - lost_count, (
        f"expected at least {MESSAGE_COUNT - lost_count} of {MESSAGE_COUNT} saved messages "
        f"({lost_count} overlap the unreadable block); got {shown_count} on bob and "
        f"{copied_count} on the new disk"
    )


run_scenario(run)
