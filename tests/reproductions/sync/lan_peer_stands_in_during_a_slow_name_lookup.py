"""A LAN peer allows sealing while the first connection to healthy relays is being established.

An admin removes Mallory (saved) while Alice's device is stopped and Mallory's has no relay. Alice
starts with a draft, and with Mallory's device as a LAN peer. She is on a satellite link, and her
first name server is silent, so the system resolver uses the second after its default timeout of
5 s. `--control` makes the first one refuse at once.
"""

import os
import socket
import struct
import subprocess
import threading
import time

from support.client import Cluster, Environment, wait_until
from support.common import get_connectivity
from support.sync import (
    FIRST_RELAY_PORT,
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    list_texts,
    run_command,
    run_scenario,
    start_device,
    wait_until_caught_up,
    wait_until_ready,
)

FIRST_NAME_SERVER, LAN_ADDRESS = "127.0.0.53", "127.0.0.1:7450"
ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 0.6))


def serve_names(server: socket.socket) -> None:
    """Answer every A query with SERVER_ADDRESS, and every other query with no record."""
    while True:
        query, client_address = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 300, 4) + socket.inet_aton(SERVER_ADDRESS)
        records = [record] if question[-4:-2] == b"\0\1" else []
        header = query[:2] + struct.pack(">5H", 0x8180, 1, len(records), 0, 0)
        server.sendto(header + question + b"".join(records), client_address)


def start_named_cluster(environment: Environment) -> Cluster:
    resolver_path = environment.root / "resolv.conf"
    resolver_path.write_text(f"nameserver {FIRST_NAME_SERVER}\nnameserver {SERVER_ADDRESS}\n")
    # The mount namespace is private.
    subprocess.run(["mount", "--bind", str(resolver_path), "/etc/resolv.conf"], check=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 53))
    threading.Thread(target=serve_names, args=(server,), daemon=True).start()

    directory = environment.allocate_path("network")
    addresses = [f"relay{index}.example.test:{FIRST_RELAY_PORT + index}" for index in range(3)]
    run_command(environment, "network", "create", "--data-dir", str(directory), *addresses)
    for config_path in directory.glob("relays/*/relay.toml"):
        command = [environment.binary, "relay", "--config", str(config_path)]
        process = environment.start_process(command, environment.root / "relays.log")
    cluster = Cluster(environment, process, str(directory / "network.json"), [])
    wait_until_ready(cluster)
    return cluster


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_named_cluster(environment), Link()
    admin = cluster.create_device("admin").start()
    alice, mallory = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("alice", "mallory")
    )
    group_id = admin.create_group("group", [alice, mallory])
    mallory_id = mallory.get_user_id()
    for device in (alice, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
        device.stop()
    admin.remove_member(group_id, mallory_id)
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    operation_id = alice.start(offline=True).send_message(group_id, "written after the removal")
    alice.stop()

    link.set_profile(ROUND_TRIP_S, 2e6, 5e5)
    with link.enter_client_namespace():
        silent_server = socket.socket(type=socket.SOCK_DGRAM)
        if not is_control:
            silent_server.bind((FIRST_NAME_SERVER, 53))
    start_device(mallory, "--offline", "--lan-listen", LAN_ADDRESS)
    start_time = time.monotonic()
    start_device(alice, "--lan-peer", LAN_ADDRESS)
    wait_until(lambda: alice.get_operation(operation_id)["state"] != "queued", "it is sealed", 60)
    sealing_delay_s = time.monotonic() - start_time
    wait_until(lambda: get_connectivity(alice)["edge"], "alice has an edge", 60)
    connection_delay_s = time.monotonic() - start_time
    alice.wait_until_saved(operation_id, 30)

    silent_server.close()
    mallory.stop()
    wait_until_caught_up(mallory.start())
    texts = list_texts(mallory, group_id)
    return not texts, (
        f"expected the removed member to read [], got {texts}; alice had sealed after "
        f"{sealing_delay_s:.1f} s and had an edge after {connection_delay_s:.1f} s"
    )


run_scenario(run_test)
