"""One relay's refusal lets a LAN peer stand in although the other relays are healthy and reachable.

One of three relays is at its connection limit. Senders that it has just refused lose their uplink,
and an admin removes Mallory (saved). The uplink returns, and they send. `--control` lifts the limit
during the outage.
"""

import os
import re
import time

from support.client import Environment, wait_until
from support.common import get_connectivity, set_limit
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_ready,
)

LAN_ADDRESS, OUTAGE_S = "127.0.0.1:7450", 14
ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 2.5))
# The first relay that a sender reaches after the outage depends on the phase of its attempts.
SENDER_COUNT = 8


def create_sender(cluster, edge_id: str) -> RemoteDevice:
    """Return a running device on its own link that prefers the relay `edge_id`."""
    while True:
        device = cluster.create_device("sender").start()
        actual_id = wait_until(lambda: get_connectivity(device)["edge"], "the sender has an edge")
        device.stop()
        if actual_id.startswith(edge_id):
            return RemoteDevice(device, Link()).start()


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    relay = cluster.relays[0]
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    occupant, *senders = (create_sender(cluster, relay.id) for _ in range(SENDER_COUNT + 1))
    peers = [RemoteDevice(cluster.create_device("peer"), it.link).start() for it in senders]
    group_id = admin.create_group("group", [mallory, *senders, *peers])
    for device in (mallory, *senders, *peers):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    for device in (occupant, *senders, *peers):
        device.stop()
    config_path = relay.data_directory.parent / "relay.toml"
    config = re.sub(r"(?m)^max_connections_per_credential = .*\n", "", config_path.read_text())
    config_path.write_text(set_limit(config, "max_connections_per_credential", 1))
    relay.restart()
    wait_until_ready(cluster)
    occupant.start()
    time.sleep(2)

    for sender, peer in zip(senders, peers, strict=True):
        start_device(peer, "--offline", "--lan-listen", LAN_ADDRESS)
        sender.link.round_trip_s = 0.15
        start_device(sender, "--lan-peer", LAN_ADDRESS)
        wait_until(
            lambda: "overloaded" in str(get_connectivity(sender)["last_error"]), "it is refused"
        )
        sender.link.is_dropping = True
        sender.link.round_trip_s = ROUND_TRIP_S
    admin.remove_member(group_id, mallory.get_user_id())
    admin.wait_until_saved(admin.send_message(group_id, "Mallory is removed"))
    if is_control:
        config_path.write_text(config)
        relay.restart()
    time.sleep(OUTAGE_S)

    for sender in senders:
        sender.link.is_dropping = False
    send_time, delays = time.monotonic(), {}
    operation_ids = [it.send_message(group_id, str(index)) for index, it in enumerate(senders)]

    def record_sealing_delays() -> bool:
        for index, sender in enumerate(senders):
            if sender.get_operation(operation_ids[index])["state"] != "queued":
                delays.setdefault(index, round(time.monotonic() - send_time, 1))
        return len(delays) == SENDER_COUNT

    wait_until(record_sealing_delays, "all are sealed", 60, 0.1)
    for sender, operation_id in zip(senders, operation_ids, strict=True):
        sender.wait_until_saved(operation_id, 40)
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    mallory.start()
    time.sleep(5)
    texts = sorted(list_texts(mallory, group_id))
    return not texts, (
        f"expected the removed member to read [], got {texts}; sealing delays in seconds: {delays}"
    )


run_scenario(run_test)
