"""A device keeps dialing an address family that carries nothing after the TCP handshake."""

import json
import socket
import subprocess

from support.client import Environment, allocate_port
from support.common import poll_until, run_script
from support.operator import Network, Relay, enter_mount_namespace

HOST = "relay.test"


class NamedNetwork(Network):
    """Its relays have the address `HOST`, and listen only on the last address of that."""

    def add_relays(self, count: int, command: str = "add-relay") -> list[Relay]:
        ip_address = socket.getaddrinfo(HOST, 0)[-1][4][0].replace("::1", "[::1]")
        ports = [allocate_port() for _ in range(count)]
        specifications = [f"{HOST}:{port},listen={ip_address}:{port}" for port in ports]
        descriptions = json.loads(self.run(command, *specifications, "--json").stdout)["relays"]
        self.relays = [Relay(self, description, 0) for description in descriptions]
        return self.relays


def check_connection(environment: Environment, is_control: bool) -> str | None:
    hosts_file = environment.allocate_path("hosts")
    hosts_file.write_text(f"::1 {HOST}\n127.0.0.1 {HOST}\n")
    subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
    network = NamedNetwork(environment).start()
    device = network.create_device("device")
    family, *_, (ip_address, *_) = socket.getaddrinfo(HOST, 0)[0]
    listeners = [
        socket.create_server((ip_address, int(relay.address.split(":")[1])), family=family)
        for relay in ([] if is_control else network.relays)
    ]
    device.start()
    is_connected = poll_until(lambda: device.request_json("GET", "/v1/connectivity")["edge"], 30)
    for listener in listeners:
        listener.close()
    return None if is_connected else "expected a connection, got none in 30 s"


enter_mount_namespace()
run_script(check_connection)
