#!/usr/bin/env python3
"""A receipt of a relay that has left the directory must not count towards `saved`."""

import subprocess
import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    create_group,
    get_address,
    get_cluster_status,
    restart_relay,
    run_operator_command,
    wait_until_all_saved,
)


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(4)
    destroyed, reachable, *others = cluster.relays
    alice = cluster.create_device("alice").start()
    group_id = create_group(alice, [])
    alice.send_message(group_id, "first")
    wait_until_all_saved(alice)
    for relay in (reachable, *others):
        relay.process.kill()
    if IS_CONTROL:
        destroyed.process.kill()
    operation_id = alice.send_message(group_id, "second")
    if not IS_CONTROL:
        wait_until(
            lambda: alice.get_operation(operation_id)["relays"] == [destroyed.id],
            "one relay has signed",
            30,
        )
    alice.stop()

    destroyed.erase_data()
    result = run_operator_command(cluster, "network", "remove-relay", get_address(destroyed))
    require(result.returncode == 0, f"remove-relay failed: {result.stderr}")
    restart_relay(reachable)
    run_operator_command(cluster, "network", "publish")
    # The device has the new directory before it connects.
    command = [
        environment.binary,
        "set-network",
        "--data-dir",
        str(alice.data_directory),
        cluster.network,
    ]
    subprocess.run(command, check=True, capture_output=True)
    alice.start()
    wait_until(
        lambda: reachable.id in alice.get_operation(operation_id)["relays"],
        "the second relay has signed",
        30,
    )
    time.sleep(2)
    operation = alice.get_operation(operation_id)
    print(get_cluster_status(cluster))
    return operation["state"] != "saved", (
        "expected state=sealed while one relay of the directory runs and has the only copy; "
        f"got state={operation['state']}, unsaved={alice.get_status()['unsaved']}, "
        f"removed relay listed={destroyed.id in operation['relays']}"
    )


run_scenario(run)
