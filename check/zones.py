"""The large run: twelve or more relays in three zones, with network faults and an operator."""

import multiprocessing
import os
import time
from contextlib import AbstractContextManager, ExitStack
from multiprocessing.connection import Connection
from pathlib import Path

from check.browser import BrowserHost, move_devices_to_browsers, serve_app
from check.faults import FAULT_DURATION_S, DeviceFaultInjector, record_fault
from check.firewall import drop_connections, enter_network_namespace
from check.host import Host
from check.local import LINK_INTERVAL_S
from check.network import FIRST_PORT, ZONES, Network
from check.population import add_applicants, create_population, hold_last_group
from check.record import Json, RecordWriter
from check.relays import RELAY_PAUSE_S, RelayFaultInjector, kill_relays, pause_relays
from check.report import verify_records

# Native host `index` is in `ZONES[index]`. The browsers are a further host, in the first zone.
BROWSER_HOST = len(ZONES)
FIRST_HOST_GID = 7300
ADDED_RELAY_ZONES = ["south", "coast"]
# Longer than twice the ten-second promise, so that removals become binding within one outage.
OUTAGE_S = 25


def serve_host(host: Host, connection: Connection, send_interval_s: float, seed: int) -> None:
    """Run the phases of `host`, and acknowledge each step that `connection` names."""
    # The group ID passes to every device, and identifies the host's connections to the firewall.
    os.setgid(FIRST_HOST_GID + host.index)
    with host.run_load(send_interval_s, LINK_INTERVAL_S, seed) as recorders:
        injector = DeviceFaultInjector(host.writer, recorders, seed + host.index)
        steps = {
            "kill": injector.kill_devices,
            "pause": injector.pause_devices,
            "roll back": injector.roll_back_devices,
            "wipe": injector.wipe_device,
            "enroll": host.start_applicant,
        }
        connection.send(None)
        for step in iter(connection.recv, "stop"):
            steps[step]()
            connection.send(None)

    def wait_for_hosts() -> None:
        connection.send(None)
        connection.recv()

    wait_for_hosts()
    host.run_audit()
    wait_for_hosts()
    host.run_settlement(wait_for_hosts)
    connection.send(None)


class HostProcesses:
    """One process per host, so that the recorders do not all wait for one interpreter lock."""

    def __init__(
        self, hosts: list[Host], send_interval_s: float, seed: int, stack: ExitStack
    ) -> None:
        self.indexes = [host.index for host in hosts]
        self._connections: dict[int, Connection] = {}
        for host in hosts:
            self._connections[host.index], other_end = multiprocessing.Pipe()
            arguments = (host, other_end, send_interval_s, seed)
            process = multiprocessing.get_context("fork").Process(target=serve_host, args=arguments)
            process.start()
            other_end.close()
            stack.callback(process.join)
            stack.callback(process.terminate)
        for connection in self._connections.values():
            connection.recv()

    def run_step(self, step: str, indexes: list[int] | None = None) -> None:
        """Run `step` on the hosts `indexes`, or on all, at the same time."""
        connections = [self._connections[index] for index in indexes or self.indexes]
        for connection in connections:
            connection.send(step)
        for connection in connections:
            connection.recv()


class Scenario:
    def __init__(self, writer: RecordWriter, network: Network, hosts: HostProcesses) -> None:
        self._writer = writer
        self._network = network
        self._hosts = hosts

    def inject_each_fault(self, seed: int) -> None:
        network, hosts = self._network, self._hosts
        injector = RelayFaultInjector(self._writer, network.relays, hosts.indexes, seed)
        native_hosts = list(range(len(ZONES)))
        hosts.run_step("kill")
        self._pause_zone("south")
        injector.wipe_relay()
        hosts.run_step("pause")
        self._partition_zone("coast")
        hosts.run_step("roll back", native_hosts)
        self._cut_off_hosts([index for index in hosts.indexes if index in (1, BROWSER_HOST)])
        network.record_readiness()
        injector.roll_back_relay()
        self._cut_off_relay()
        network.record_readiness()
        self._change_directory_without_zone("north")
        hosts.run_step("wipe", native_hosts)
        network.record_readiness()
        self._retire_relay(network.list_ports("south")[0])
        injector.kill_all_relays()
        injector.pause_relay()
        injector.fill_all_relays()
        time.sleep(FAULT_DURATION_S)

    def _enroll_during_outage(self) -> None:
        time.sleep(FAULT_DURATION_S)
        self._hosts.run_step("enroll")
        time.sleep(OUTAGE_S - FAULT_DURATION_S)

    def _pause_zone(self, zone: str) -> None:
        relays = self._network.list_relays(zone)
        fault = record_fault(self._writer, "pause a zone", faulty_relay_count=len(relays))
        with fault, pause_relays(relays):
            self._enroll_during_outage()

    def _record_cut(
        self, description: str, sides: list[Json], count: int
    ) -> AbstractContextManager[None]:
        """`count` relays are cut off from some host or relay."""
        return record_fault(self._writer, description, sides=sides, faulty_relay_count=count)

    def _partition_zone(self, zone: str) -> None:
        """Separate the relays and the devices of `zone` from all others."""
        inner_hosts = [ZONES.index(zone)]
        outer_hosts = [index for index in self._hosts.indexes if index not in inner_hosts]
        inner_ports = self._network.list_ports(zone)
        outer_ports = self._network.list_ports(*(other for other in ZONES if other != zone))
        sides: list[Json] = [
            {"hosts": outer_hosts, "relay_count": len(outer_ports)},
            {"hosts": inner_hosts, "relay_count": len(inner_ports), "lacks_quorum": True},
        ]
        cuts = [
            (inner_ports + list_gids(inner_hosts), outer_ports),
            (outer_ports + list_gids(outer_hosts), inner_ports),
        ]
        count = len(self._network.relays)
        with self._record_cut("partition a zone", sides, count), drop_connections(*cuts):
            self._enroll_during_outage()

    def _cut_off_hosts(self, hosts: list[int]) -> None:
        ports = self._network.list_ports(*ZONES)
        sides: list[Json] = [
            {
                "hosts": [it for it in self._hosts.indexes if it not in hosts],
                "relay_count": len(ports),
            },
            {"hosts": hosts, "relay_count": 0},
        ]
        cut = (list_gids(hosts), ports)
        with self._record_cut("cut off devices", sides, len(ports)), drop_connections(cut):
            time.sleep(RELAY_PAUSE_S)

    def _cut_off_relay(self) -> None:
        """Its devices still reach it."""
        port, *other_ports = self._network.list_ports(*ZONES)
        cuts = [([port], other_ports), (other_ports, [port])]
        with self._record_cut("cut off a relay from the others", [], 1), drop_connections(*cuts):
            time.sleep(RELAY_PAUSE_S)

    def _change_directory_without_zone(self, zone: str) -> None:
        """Lose `zone` silently, and replace one of its relays. The others return outdated."""
        network = self._network
        ports = network.list_ports(zone)
        cut = (list_all_gids(len(network.relays)), ports)
        with self._record_cut("lose a zone and change the directory", [], len(ports)):
            with drop_connections(cut):
                kill_relays(network.list_relays(zone))
                time.sleep(FAULT_DURATION_S)
                network.remove_relay(ports[0])
                network.add_relays(ADDED_RELAY_ZONES)
                network.publish_directory(is_outage=True)
                self._enroll_during_outage()
            for relay in network.list_relays(zone):
                relay.start_process()

    def _retire_relay(self, port: int) -> None:
        network = self._network
        with record_fault(self._writer, "drain and remove a relay", faulty_relay_count=1):
            network.drain_relay(port)
            network.publish_directory(is_outage=False)
            network.record_readiness()
            relay = network.remove_relay(port)
            network.publish_directory(is_outage=False)
            relay.kill_process()
            network.record_readiness()


def list_gids(hosts: list[int]) -> list[int]:
    return [FIRST_HOST_GID + index for index in hosts]


def list_all_gids(relay_count: int) -> list[int]:
    """Return the group IDs of all hosts and relays, including those that are added later."""
    ports = range(FIRST_PORT, FIRST_PORT + relay_count + len(ADDED_RELAY_ZONES))
    return [*list_gids(list(range(BROWSER_HOST + 1))), *ports]


def finish_run(network: Network, hosts: HostProcesses) -> None:
    """The witness has the first directory, and must do without one zone."""
    hosts.run_step("stop")
    network.record_readiness()
    kill_relays(network.relays)
    absent_relays = network.list_relays(ZONES[-1])
    for relay in network.relays:
        if relay not in absent_relays:
            relay.start_process()
    hosts.run_step("audit")
    for relay in absent_relays:
        relay.start_process()
    hosts.run_step("start")
    hosts.run_step("settle")
    network.record_readiness()


def run_with_zones(
    binary: Path,
    directory: Path,
    app_directory: Path | None,
    relay_count: int,
    send_interval_s: float,
    seed: int,
) -> bool:
    """Return whether the run satisfies every rule. Without `app_directory`, no browser runs."""
    directory = directory.absolute()
    device_directory = directory / "devices"
    directory.mkdir(parents=True)
    enter_network_namespace(list_all_gids(relay_count))
    writer = RecordWriter(directory / "faults.ndjson")
    with ExitStack() as stack:
        network = Network(binary, directory / "network", relay_count, writer, stack)
        network.record_readiness()
        create_population(
            binary,
            network.network_file,
            device_directory,
            len(ZONES),
            seed,
            network.issue_credential,
        )
        hold_last_group(binary, device_directory)
        add_applicants(binary, device_directory, len(ZONES))
        host_types: list[type[Host]] = [Host] * len(ZONES)
        if app_directory is not None:
            serve_app(binary, app_directory, stack)
            move_devices_to_browsers(binary, device_directory, BROWSER_HOST)
            host_types.append(BrowserHost)
        hosts = [
            host_type(binary, device_directory, index, directory / f"host{index}.ndjson")
            for index, host_type in enumerate(host_types)
        ]
        processes = HostProcesses(hosts, send_interval_s, seed, stack)
        Scenario(writer, network, processes).inject_each_fault(seed)
        finish_run(network, processes)
    return verify_records(device_directory, sorted(directory.glob("*.ndjson")))
