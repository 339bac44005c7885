"""An overload that ends 1 s after a device's start lets a LAN peer stand in for the relays.

An admin removes Mallory (saved) while Alice's device is stopped. All relays are at their connection
limit when she starts with a draft and a LAN peer, and have room again after OVERLOAD_S.
`--control` frees the connections before she starts.
"""

import os
import re
import time

from support.client import Environment, wait_until
from support.common import set_limit
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
    wait_until_ready,
)

LAN_ADDRESS = "127.0.0.1:7450"
OVERLOAD_S = float(os.environ.get("OVERLOAD_S", 1))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    alice, bob = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("alice", "bob")
    )
    group_id = admin.create_group("group", [alice, bob, mallory])
    for device in (alice, bob, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    wait_until_caught_up(alice)
    alice.stop()
    bob.stop()
    admin.remove_member(group_id, mallory.get_user_id())
    admin.wait_until_saved(admin.send_message(group_id, "Mallory is removed"))
    operation_id = alice.start(offline=True).send_message(group_id, "written after the removal")
    alice.stop()

    admin.stop()
    mallory.stop()
    for relay in cluster.relays:
        path = relay.data_directory.parent / "relay.toml"
        config = re.sub(r"(?m)^max_connections_per_credential = .*\n", "", path.read_text())
        path.write_text(set_limit(config, "max_connections_per_credential", 1))
        relay.restart()
        wait_until_ready(cluster)
    occupants = [cluster.create_device("occupant").start() for _ in range(4)]
    time.sleep(5)
    for occupant in occupants if is_control else []:
        occupant.process.kill()

    link.round_trip_s = 0.1
    start_device(bob, "--offline", "--lan-listen", LAN_ADDRESS)
    start_time = time.monotonic()
    start_device(alice, "--lan-peer", LAN_ADDRESS)
    time.sleep(OVERLOAD_S)
    for occupant in occupants:
        occupant.process.kill()
    wait_until(lambda: alice.get_operation(operation_id)["state"] != "queued", "it is sealed", 60)
    sealing_delay_s = time.monotonic() - start_time
    alice.wait_until_saved(operation_id, 40)
    saving_delay_s = time.monotonic() - start_time
    alice.stop()
    mallory.start()
    time.sleep(5)
    texts = list_texts(mallory, group_id)
    return not texts, (
        f"expected the removed member to read [], got {texts}; it was sealed after "
        f"{sealing_delay_s:.1f} s and saved after {saving_delay_s:.1f} s"
    )


run_scenario(run_test)
