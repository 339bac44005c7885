#!/usr/bin/env python3
"""With two full homes, a stand-in must save a reply whose ancestors exceed 2 MiB."""

import time

from support.client import Environment
from support.common import IS_CONTROL, run_scenario
from support.relay import get_cluster_status, restart_with_limit, split_homes

THREAD_LENGTH = 30 if IS_CONTROL else 80
TEXT_LENGTH = 50_000
SAVE_TIMEOUT_S = 75


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(4)
    alice, bob = (cluster.create_device(name).start() for name in ("alice", "bob"))
    group_id = alice.create_group("Logistics", [bob])
    fields: dict[str, str] = {}
    for _ in range(THREAD_LENGTH):
        operation_id = alice.send_message(group_id, "x" * TEXT_LENGTH, **fields)
        fields = {"parent": alice.wait_until_saved(operation_id, 30)["event_id"]}
    homes, _ = split_homes(cluster, group_id)
    for relay in homes[:2]:
        restart_with_limit(relay, "max_stored_bytes", 1)
    time.sleep(3)
    alice.wait_until_saved(alice.send_message(group_id, "not a reply"), 30)

    operation_id, started_at = alice.send_message(group_id, "reply", **fields), time.monotonic()
    while (operation := alice.get_operation(operation_id))["state"] != "saved":
        if time.monotonic() > started_at + SAVE_TIMEOUT_S:
            break
        time.sleep(0.2)
    print(get_cluster_status(cluster))
    return operation["state"] == "saved", (
        f"expected state=saved while two relays have space; got state={operation['state']} after "
        f"{time.monotonic() - started_at:.0f} s, receipts={len(operation['relays'])}, "
        f"error={operation['error']!r}"
    )


run_scenario(run)
