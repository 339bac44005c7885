"""With `--lan-discover`, peers that were out of range for over two minutes reconnect only at a
later mDNS query.

Two offline devices are on one bridge. One is detached for OUTAGE_S, and keeps its address.
`--control` names the peer with `--lan-peer` instead. It takes about three minutes, because mDNS
records live for 120 s.
"""

import os
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import (
    BridgePort,
    RemoteDevice,
    list_texts,
    run_ip_commands,
    run_scenario,
    start_device,
    start_routed_cluster,
)

OUTAGE_S, TIMEOUT_S = float(os.environ.get("OUTAGE_S", 135)), float(os.environ.get("TIMEOUT_S", 40))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    run_ip_commands("link add lan type bridge mcast_snooping 0", "link set lan up")
    alice = RemoteDevice(cluster.create_device("alice"), BridgePort(1))
    bob = RemoteDevice(cluster.create_device("bob"), BridgePort(2))
    start_device(
        alice,
        "--offline",
        *(["--lan-listen", "10.203.0.1:7450"] if is_control else ["--lan-discover"]),
    )
    start_device(
        bob, "--offline", *(["--lan-peer", "10.203.0.1:7450"] if is_control else ["--lan-discover"])
    )
    group_id = alice.create_group("group", [bob])
    alice.send_message(group_id, "before")
    wait_until(lambda: "before" in list_texts(bob, group_id), "LAN sync works", 20)
    time.sleep(3)

    run_ip_commands("link set port2 nomaster")
    time.sleep(OUTAGE_S)
    run_ip_commands("link set port2 master lan")
    alice.send_message(group_id, "after", urgent=True)
    delay_s = measure_wait(lambda: "after" in list_texts(bob, group_id), TIMEOUT_S, 0.5)
    got = f"it after {delay_s:.1f} s" if delay_s is not None else f"nothing after {TIMEOUT_S:g} s"
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the message within 10 s of the outage's end, got {got}",
    )


run_scenario(run_test)
