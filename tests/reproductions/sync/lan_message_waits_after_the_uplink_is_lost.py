"""After the loss of a 2G uplink, a message to a connected LAN peer takes over ten seconds.

Alice has 300 groups, and Bob's device as a LAN peer. Her uplink starts to drop every packet, and
she sends an urgent message. `--control` leaves the loss out.
"""

import os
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

GROUP_COUNT, LAN_ADDRESS = int(os.environ.get("GROUP_COUNT", 300)), "127.0.0.1:7450"


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    alice, bob = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("alice", "bob")
    )
    admin = cluster.create_device("admin").start()
    for _ in range(GROUP_COUNT - 1):
        admin.create_group("quiet", [alice])
    group_id = admin.create_group("group", [alice, bob])
    wait_until(lambda: len(alice.get_group_names()) == GROUP_COUNT, "alice has joined", 60, 0.3)
    alice.wait_until_saved(alice.send_message(group_id, "first"))
    wait_until(lambda: list_texts(bob, group_id), "bob has the first message")
    wait_until(lambda: alice.get_status()["unsaved"] == 0, "alice has unsaved=0", 60)
    wait_until_caught_up(alice)
    alice.stop()
    bob.stop()
    link.set_profile(0.3, 250e3, 50e3)
    start_device(bob, "--offline", "--lan-listen", LAN_ADDRESS)
    wait_until_caught_up(start_device(alice, "--lan-peer", LAN_ADDRESS), 60)
    time.sleep(20)  # The confirming rounds end, and the link becomes idle.
    require(get_connectivity(alice)["lan_peer_count"] == 1, "alice has no LAN peer")

    link.is_dropping = not is_control
    start_time = time.monotonic()
    operation_id = alice.send_message(group_id, "evacuate", urgent=True)
    measure_wait(lambda: alice.get_operation(operation_id)["state"] != "queued", 60)
    sealing_delay_s = time.monotonic() - start_time
    measure_wait(lambda: "evacuate" in list_texts(bob, group_id), 30)
    delay_s = time.monotonic() - start_time
    return delay_s <= 10, (
        f"expected delivery within 10 s, got {delay_s:.1f} s; "
        f"the message was queued for {sealing_delay_s:.1f} s"
    )


run_scenario(run_test)
