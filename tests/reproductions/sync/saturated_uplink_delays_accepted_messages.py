"""Relays accept messages that their uplink cannot deliver within ten seconds.

The relays share an uplink of 1 Mbit/s to eight members. A sender returns with 300 drafts of 900
bytes, which take over 20 s there. `--control` sends 30.
"""

import time

from support.client import Environment, wait_until
from support.sync import Link, RemoteDevice, list_texts, run_scenario, start_routed_cluster

MEMBER_COUNT, DEADLINE_S, TIMEOUT_S = 8, 10, 120


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, uplink = start_routed_cluster(environment), Link()
    sender = cluster.create_device("sender").start()
    members = [
        RemoteDevice(cluster.create_device(f"member{index}"), uplink).start()
        for index in range(MEMBER_COUNT)
    ]
    group_id = sender.create_group("group", members)
    sender.send_message(group_id, "first")
    wait_until(
        lambda: all(list_texts(it, group_id) for it in members), "all have joined", TIMEOUT_S
    )
    uplink.set_profile(0.04, 1e6, 20e6)
    draft_count = 30 if is_control else 300
    sender.send_batch(group_id, [f"{index:900}" for index in range(draft_count)])
    wait_until(lambda: sender.get_status()["unsaved"] == 0, "the drafts are saved", TIMEOUT_S)
    time.sleep(DEADLINE_S)
    missing_count = sum(1 + draft_count - len(list_texts(it, group_id)) for it in members)
    return missing_count == 0, (
        f"expected every delivery within {DEADLINE_S} s of the last receipt, "
        f"got {missing_count} later ones"
    )


run_scenario(run_test)
