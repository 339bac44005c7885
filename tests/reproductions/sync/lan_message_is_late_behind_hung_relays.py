"""Each message to a LAN peer takes over 10 s while relays accept connections and never answer.

Alice has Bob's device as a LAN peer, and a round trip of 2.4 s to the relays, which get SIGSTOP.
She sends an urgent message 25 s later. `--control` has a round trip of 0.3 s.
"""

import signal
import time

from support.client import Environment, require, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS, OUTAGE_S, DEADLINE_S = "127.0.0.1:7450", 25, 10


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    alice, bob = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("alice", "bob")
    )
    group_id = alice.create_group("group", [bob])
    alice.wait_until_saved(alice.send_message(group_id, "first"))
    wait_until(lambda: list_texts(bob, group_id), "bob has the first message")
    alice.stop()
    bob.stop()
    start_device(bob, "--offline", "--lan-listen", LAN_ADDRESS)
    wait_until_caught_up(start_device(alice, "--lan-peer", LAN_ADDRESS))
    time.sleep(3)
    require(get_connectivity(alice)["lan_peer_count"] == 1, "alice has no LAN peer")

    link.set_profile(0.3 if is_control else 2.4, 8e6, 2e6)
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    start_time = time.monotonic()
    alice.send_message(group_id, "evacuate", urgent=True)
    measure_wait(lambda: "evacuate" in list_texts(bob, group_id), 20)
    delay_s = time.monotonic() - start_time
    return delay_s <= DEADLINE_S, f"expected delivery within {DEADLINE_S} s, got {delay_s:.1f} s"


run_scenario(run_test)
