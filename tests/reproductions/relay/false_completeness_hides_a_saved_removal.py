#!/usr/bin/env python3
"""A saved removal must bind a reconnecting sender while two replaced disks are still copying."""

import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    create_group,
    enter_network_namespace,
    get_cluster_status,
    get_texts,
    limit_loopback_rate,
    restart_relay,
    run_operator_command,
    wait_for_texts,
    wait_until_all_saved,
)

OTHER_GROUP_COUNT = 64
OTHER_TEXTS = ["x" * 16_000] * 64
SENDER_COUNT = 30
FALLBACK_DELAY_S = 3


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    alice, mallory = (cluster.create_device(name).start() for name in ("alice", "mallory"))
    for _ in range(OTHER_GROUP_COUNT):
        alice.send_batch(create_group(alice, []), OTHER_TEXTS)
    wait_until_all_saved(alice, 120)

    # A sender's ID decides which two relays it dials, so there are several, each with its own
    # group.
    senders = []
    for _ in range(SENDER_COUNT):
        sender = cluster.create_device("sender").start()
        # Scans offer topics by partition, so a late one is requested while the peer refuses pulls.
        while int((group_id := alice.create_group("Logistics", []))[-4:], 16) % 1024 < 800:
            pass
        alice.add_members(group_id, [sender, mallory])
        alice.send_message(group_id, "first")
        for device in (sender, mallory):
            require(
                not wait_for_texts(device, group_id, ["first"], 20),
                f"{device.name} lacks the first message",
            )
        sender.stop()
        senders.append((sender, group_id))
    mallory_id = mallory.get_user_id()
    mallory.stop()
    for _, group_id in senders:
        alice.remove_member(group_id, mallory_id)
    time.sleep(4)
    wait_until_all_saved(alice)
    alice.stop()

    limit_loopback_rate("6mbit")
    for relay in [] if IS_CONTROL else cluster.relays[:2]:
        relay.erase_data()
        restart_relay(relay)
    wait_until(
        lambda: run_operator_command(cluster, "cluster", "status").returncode == 0,
        "all are ready",
        300,
        1,
    )
    print(get_cluster_status(cluster))

    mallory.start(offline=True)
    seal_delays_s = []
    for sender, group_id in senders:
        started_at = time.monotonic()
        operation_id = sender.start().send_message(group_id, "after the removal")
        wait_until(
            lambda: sender.get_operation(operation_id)["event_id"], "the draft is sealed", 60
        )
        seal_delay_s = round(time.monotonic() - started_at, 1)
        mallory.import_lines(sender.export_lines())
        sender.process.kill()
        time.sleep(0.2)
        # A later seal may be the documented fallback for relays that do not answer.
        if "after the removal" in get_texts(mallory, group_id) and seal_delay_s < FALLBACK_DELAY_S:
            seal_delays_s.append(seal_delay_s)
            if len(seal_delays_s) == 3:
                break
    return not seal_delays_s, (
        f"expected the removed user to decrypt 0 of {SENDER_COUNT} messages; "
        f"got {len(seal_delays_s)}, sealed after {seal_delays_s} s"
    )


enter_network_namespace()
run_scenario(run)
