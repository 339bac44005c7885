"""With `--lan-discover` and a fixed port, the expiry of a peer's old name ends the dialing of its
new one.

Bob's device is killed and started again on the same port. After 135 s the network is down for 15 s.
The script repeats the start until Alice is the side that dials. `--control` gives Bob a new port.
It takes about four minutes.
"""

import os
import subprocess
import time

from support.client import Environment, require, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    BridgePort,
    RemoteDevice,
    list_texts,
    run_ip_commands,
    run_scenario,
    start_device,
    start_routed_cluster,
)

TIMEOUT_S = float(os.environ.get("TIMEOUT_S", 90))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    run_ip_commands("link add lan type bridge mcast_snooping 0", "link set lan up")
    alice = RemoteDevice(cluster.create_device("alice"), BridgePort(1))
    bob = RemoteDevice(cluster.create_device("bob"), BridgePort(2))

    def start_bob(port: int) -> bool:
        """Return whether Alice has dialed him."""
        start_device(bob, "--offline", "--lan-discover", "--lan-listen", f"0.0.0.0:{port}")
        wait_until(lambda: get_connectivity(bob)["lan_peer_count"], "bob has a peer", 20)
        time.sleep(2)
        with bob.link.enter_client_namespace():
            output = subprocess.check_output(
                ["ss", "-Htn", "state", "established", "dst", "10.203.0.1"], text=True
            )
        return [line.split()[-2] for line in output.splitlines()] == [f"10.203.0.2:{port}"]

    for attempt in range(20):
        start_device(alice, "--offline", "--lan-discover")
        if start_bob(7450):
            bob.process.kill()
            if start_bob(7451 if is_control else 7450):
                break
        alice.stop()
        bob.stop()
        require(attempt < 19, "alice was never the side that dials")
    group_id = alice.create_group("group", [bob])
    time.sleep(135)
    alice.send_message(group_id, "before")
    wait_until(lambda: "before" in list_texts(bob, group_id), "LAN sync works")

    run_ip_commands("link set port2 nomaster")
    time.sleep(15)
    run_ip_commands("link set port2 master lan")
    alice.send_message(group_id, "after", urgent=True)
    delay_s = measure_wait(lambda: "after" in list_texts(bob, group_id), TIMEOUT_S, 0.5)
    got = f"it after {delay_s:.1f} s" if delay_s is not None else f"nothing after {TIMEOUT_S:g} s"
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the message within 10 s of the outage's end, got {got}",
    )


run_scenario(run_test)
