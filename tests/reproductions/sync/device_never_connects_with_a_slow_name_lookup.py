"""A device never connects if the name lookup and the TCP handshake together take more than six
seconds.

Relays have host names, as in docs/operations.md. Alice is on a satellite link with a 0.6 s round
trip. Her first name server is silent, so the system resolver uses the second after its default
timeout of 5 s. `--control` makes the first one refuse at once.
"""

import os
import socket
import struct
import subprocess
import sys
import threading
import time

from support.client import Cluster, Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    FIRST_RELAY_PORT,
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    run_command,
    run_scenario,
    wait_until_ready,
)

FIRST_NAME_SERVER, TIMEOUT_S = "127.0.0.53", 90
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


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    resolver_path = environment.root / "resolv.conf"
    resolver_path.write_text(f"nameserver {FIRST_NAME_SERVER}\nnameserver {SERVER_ADDRESS}\n")
    subprocess.run(
        ["mount", "--bind", str(resolver_path), "/etc/resolv.conf"], check=True
    )  # A private namespace.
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

    link = Link()
    bob, alice = (
        cluster.create_device("bob").start(),
        RemoteDevice(cluster.create_device("alice"), link).start(),
    )
    group_id = bob.create_group("group", [alice])
    wait_until(lambda: group_id in alice.get_group_names(), "alice has joined")
    alice.stop()

    link.set_profile(ROUND_TRIP_S, 2e6, 5e5)
    with link.enter_client_namespace():
        silent_server = socket.socket(type=socket.SOCK_DGRAM)
        if not is_control:
            silent_server.bind((FIRST_NAME_SERVER, 53))
        start_time = time.monotonic()
        probe = (
            f"import socket; socket.create_connection(('relay0.example.test', {FIRST_RELAY_PORT}))"
        )
        subprocess.run([sys.executable, "-c", probe], check=True)
    print(f"another program connects to a relay in {time.monotonic() - start_time:.1f} s")

    operation_id = alice.start().send_message(group_id, "urgent", urgent=True)
    delay_s = measure_wait(
        lambda: alice.get_operation(operation_id)["state"] == "saved", TIMEOUT_S, 0.2
    )
    if delay_s is not None:
        return True, f"expected the message to be saved, got that after {delay_s:.1f} s"
    connectivity = get_connectivity(alice)
    return False, (
        "expected the message to be saved, got "
        f"{alice.get_operation(operation_id)['state']} after {TIMEOUT_S} s "
        f"with edge {connectivity['edge']} and last_error {connectivity['last_error']!r}"
    )


run_scenario(run_test)
