"""`is_caught_up` is true for a whole catch-up if the edge has answered first without the backlog.

Bob's edge relay is cut off from the two others while 1,500 messages are saved there. Bob reaches
all three over 2G. `--control` leaves the cut out. Requires nft.
"""

import subprocess
import time

from support.client import Environment, require, wait_until
from support.common import get_connectivity
from support.sync import (
    FIRST_RELAY_PORT,
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
    wait_until_ready,
)

MESSAGE_COUNT, RELAY_GROUP_ID = 1500, 2000


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    alice, bob = (
        cluster.create_device("alice").start(),
        RemoteDevice(cluster.create_device("bob"), link).start(),
    )
    group_id = alice.create_group("group", [bob])
    wait_until(lambda: group_id in bob.get_group_names(), "bob has joined")
    wait_until_caught_up(bob)
    edge_id = get_connectivity(bob)["edge"]
    bob.stop()

    index, edge = next(
        (index, relay) for index, relay in enumerate(cluster.relays) if edge_id.startswith(relay.id)
    )
    edge.command = ["setpriv", f"--regid={RELAY_GROUP_ID}", "--clear-groups", *edge.command]
    edge.restart()
    wait_until_ready(cluster)
    if not is_control:
        rules = f"""add table inet cut
            add chain inet cut output {{ type filter hook output priority 0; }}
            add rule inet cut output oifname lo meta skgid {RELAY_GROUP_ID} drop
            add rule inet cut output oifname lo tcp dport {FIRST_RELAY_PORT + index} drop"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(5)
    alice.wait_until_saved(
        alice.send_batch(group_id, [f"message {n}" for n in range(MESSAGE_COUNT)])[-1], 30
    )
    wait_until(lambda: alice.get_status()["unsaved"] == 0, "all messages are saved")

    link.set_profile(0.3, 250e3, 50e3)
    bob.start()
    start_time, wrong_samples = time.monotonic(), []
    while True:
        connectivity = get_connectivity(bob)
        if len(list_texts(bob, group_id)) == MESSAGE_COUNT:
            break
        require(time.monotonic() - start_time < 90, "bob has not caught up after 90 s")
        if connectivity["is_caught_up"] and connectivity["backlog_remaining"] > 0:
            wrong_samples.append((time.monotonic(), connectivity["backlog_remaining"]))
        time.sleep(0.2)
    duration_s = wrong_samples[-1][0] - wrong_samples[0][0] if wrong_samples else 0
    return duration_s < 1, (
        "expected is_caught_up false while backlog_remaining is above 0, got true for "
        f"{duration_s:.1f} s, "
        f"with up to {max((count for _, count in wrong_samples), default=0)} events remaining"
    )


run_scenario(run_test)
