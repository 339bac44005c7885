"""Two relays with a round trip of 1.2 s never link, and `cluster status` times out in a name lookup
of 4 s. `--control` uses 0.2 s for both.
"""

import socket
import struct
import subprocess
import threading
from pathlib import Path

from support.client import Environment
from support.common import measure_wait
from support.sync import FIRST_RELAY_PORT, SERVER_ADDRESS, Link, run_command, run_scenario

TIMEOUT_S = 45


def serve_names(server: socket.socket, delay_s: float) -> None:
    """Answer every A query with SERVER_ADDRESS after `delay_s`, and others with no record."""
    while True:
        query, client_address = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 300, 4) + socket.inet_aton(SERVER_ADDRESS)
        records = [record] if question[-4:-2] == b"\0\1" else []
        header = query[:2] + struct.pack(">5H", 0x8180, 1, len(records), 0, 0)
        response = header + question + b"".join(records)
        threading.Timer(delay_s, server.sendto, (response, client_address)).start()


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    resolver_path = environment.root / "resolv.conf"
    resolver_path.write_text(f"nameserver {SERVER_ADDRESS}\noptions timeout:15\n")
    # The mount namespace is private.
    subprocess.run(["mount", "--bind", str(resolver_path), "/etc/resolv.conf"], check=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 53))
    threading.Thread(
        target=serve_names, args=(server, 0.2 if is_control else 4), daemon=True
    ).start()
    link = Link()
    link.set_profile(0.2 if is_control else 1.2, 2e6, 2e6)

    directory = str(environment.allocate_path("network"))
    addresses = [f"near.example.test:{FIRST_RELAY_PORT}", f"{link.client_address}:7999"]
    run_command(environment, "network", "create", "--data-dir", directory, *addresses)
    log_path = environment.root / "relays.log"
    for config_path in Path(directory).glob("relays/*/relay.toml"):
        command = [environment.binary, "relay", "--config", str(config_path), "--log-level", "info"]
        if ':7999"' in config_path.read_text():
            with link.enter_client_namespace():
                environment.start_process(command, log_path)
        else:
            environment.start_process(command, log_path)
    if measure_wait(lambda: "link is up" in log_path.read_text(), TIMEOUT_S, 0.2) is None:
        return False, f"expected a link, got none in {TIMEOUT_S} s"

    command = [environment.binary, "cluster", "status", "--data-dir", directory]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    status = next(line for line in lines if "near.example.test" in line)
    return "peers" in status, f"expected the status of the relay with a host name, got: {status}"


run_scenario(run_test)
