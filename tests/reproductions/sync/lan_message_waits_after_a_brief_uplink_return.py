"""After an uplink has returned for under a second, a message to a LAN peer takes 45 s or more.

Alice has Bob's device as a LAN peer. Her 2G uplink stalls for 12 s, carries packets for 0.4 s, and
is then lost. She sends an urgent message. `--control` leaves the 0.4 s out.
"""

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

LAN_ADDRESS, STALL_S, RETURN_S, DEADLINE_S = "127.0.0.1:7450", 12, 0.4, 10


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

    link.set_profile(0.3, 250e3, 50e3)
    link.is_stalled = True
    time.sleep(STALL_S)
    if not is_control:
        link.is_stalled = False
        time.sleep(RETURN_S)
    link.is_dropping = True
    start_time = time.monotonic()
    alice.send_message(group_id, "evacuate", urgent=True)
    measure_wait(lambda: "evacuate" in list_texts(bob, group_id), 70)
    delay_s = time.monotonic() - start_time
    return delay_s <= DEADLINE_S, f"expected delivery within {DEADLINE_S} s, got {delay_s:.1f} s"


run_scenario(run_test)
