"""Relays and devices in one network namespace each, on a bridge, with packet filters."""

from __future__ import annotations

import itertools
import json
import os
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from support.client import Cluster, Device, Environment, Relay
from support.sync import (
    BridgePort,
    Link,
    RemoteDevice,
    run_command,
    run_ip_commands,
    wait_until_ready,
)

RELAY_PORT = 7400


def get_option(name: str, default: str) -> str:
    """Return the value of the argument `name=VALUE`."""
    values = dict(argument.split("=", 1) for argument in sys.argv[1:] if "=" in argument)
    return values.get(name, default)


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Host(BridgePort):
    def __init__(self, index: int) -> None:
        super().__init__(index)
        self.address = f"10.203.0.{index}"

    def run_command(self, *command: str, stdin: str = "") -> str:
        with self.enter_client_namespace():
            return subprocess.run(
                command, input=stdin, text=True, check=True, capture_output=True
            ).stdout

    def drop_packets_from(self, hosts: Iterable[Host]) -> None:
        """Replace this namespace's filter."""
        rules = "".join(f"ip saddr {host.address} drop\n" for host in hosts)
        chain = f"chain input {{\ntype filter hook input priority 0\n{rules}}}"
        self.run_command("nft", "-f", "-", stdin=f"flush ruleset\ntable ip cut {{\n{chain}\n}}\n")

    def get_byte_count(self) -> int:
        statistics = json.loads(self.run_command("ip", "-j", "-s", "link", "show", "eth0"))[0]
        return statistics["stats64"]["rx"]["bytes"] + statistics["stats64"]["tx"]["bytes"]

    def count_relay_connections(self) -> int:
        output = self.run_command("ss", "-Htn", "state", "established", f"dport = :{RELAY_PORT}")
        return len(output.splitlines())


class DelayedHost(Host):
    """A host behind the link emulator, whose packets the script's namespace routes."""

    def __init__(self) -> None:
        Link.__init__(self)
        self.address = self.client_address
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        Path("/proc/sys/net/ipv4/conf/lan/proxy_arp").write_text("1")
        Path("/proc/sys/net/ipv4/neigh/lan/proxy_delay").write_text("0")
        with self.enter_client_namespace():
            run_ip_commands("route add default dev wan")


class HostedRelay(Relay):
    host: Host
    zone: str

    def restart(self) -> None:
        if self.process:
            self.process.kill()
        with self.host.enter_client_namespace():
            self.process = self.environment.start_process(
                self.command, self.environment.root / "relays.log"
            )


class Topology:
    def __init__(self, environment: Environment, relay_count: int) -> None:
        run_ip_commands(
            "link add lan type bridge", "address add 10.203.0.254/24 dev lan", "link set lan up"
        )
        self.environment, self.indices = environment, itertools.count(1)
        self.directory = environment.allocate_path("network")
        self.relays: list[HostedRelay] = []
        self.filtered_hosts: list[Host] = []
        self.add_relays(relay_count, "create")
        network_path = str(self.directory / "network.json")
        self.cluster = Cluster(environment, self.relays[0].process, network_path, self.relays)
        wait_until_ready(self.cluster, 90)

    def run_operator_command(self, *arguments: str) -> str:
        return run_command(
            self.environment, "network", *arguments, "--data-dir", str(self.directory)
        )

    def add_relays(self, count: int, command: str = "add-relay") -> None:
        hosts = [Host(next(self.indices)) for _ in range(count)]
        zones = {host.address: f"zone{index % 3}" for index, host in enumerate(hosts)}
        specifications = [f"{address}:{RELAY_PORT},zone={zone}" for address, zone in zones.items()]
        output = self.run_operator_command(command, *specifications, "--json")
        for description in json.loads(output)["relays"]:
            path = Path(description["config_file"])
            arguments = [self.environment.binary, "relay", "--config", str(path)]
            relay = HostedRelay(
                self.environment, description["id"], path.parent / "data", arguments, None
            )
            address = description["address"].partition(":")[0]
            relay.host = next(host for host in hosts if host.address == address)
            relay.zone = zones[address]
            relay.restart()
            self.relays.append(relay)

    def start_device(self, name: str, is_delayed: bool = False, link: bool = False) -> Device:
        host = DelayedHost() if is_delayed else Host(next(self.indices))
        return RemoteDevice(self.cluster.create_device(name, link), host).start()

    def get_relay(self, relay_id: str) -> HostedRelay:
        return next(relay for relay in self.relays if relay.id == relay_id)

    def partition_hosts(self, first: list[Host], second: list[Host], is_one_way=False) -> None:
        """Drop what `second` sends to `first`, and the reverse unless `is_one_way`."""
        for hosts, sources in [(first, second)] + ([] if is_one_way else [(second, first)]):
            for host in hosts:
                host.drop_packets_from(sources)
                self.filtered_hosts.append(host)

    def heal_partitions(self) -> None:
        while self.filtered_hosts:
            self.filtered_hosts.pop().drop_packets_from([])
