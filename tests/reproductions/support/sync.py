"""Shared set-up: private namespaces, an IP-level link emulator, and the exit code convention.

Requires root and /dev/net/tun. All namespaces are anonymous, so the kernel deletes them when the
script exits.
"""

from __future__ import annotations

import ctypes
import fcntl
import heapq
import itertools
import os
import select
import struct
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from support.client import (  # noqa: F401
    Cluster,
    ContractError,
    Device,
    Environment,
    HttpError,
    Json,
    Relay,
    require,
    wait_until,
)
from support.common import CLONE_NEWNET, CLONE_NEWNS, LIBC, get_connectivity

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
SERVER_ADDRESS, FIRST_RELAY_PORT = "10.201.0.1", 7400


def run_ip_commands(*commands: str) -> None:
    result = subprocess.run(
        ["ip", "-batch", "-"], input="\n".join(commands), text=True, capture_output=True
    )
    require(result.returncode == 0, f"ip -batch failed for {commands}: {result.stderr}")


def unshare_namespace(flag: int) -> None:
    require(
        LIBC.unshare(flag) == 0, f"unshare({flag:#x}) failed: {os.strerror(ctypes.get_errno())}"
    )


def enter_new_network_namespace() -> int:
    unshare_namespace(CLONE_NEWNET)
    run_ip_commands("link set lo up")
    Path("/proc/sys/net/ipv4/tcp_no_metrics_save").write_text("1")
    with suppress(FileNotFoundError):
        Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def set_network_namespace(descriptor: int) -> None:
    require(
        LIBC.setns(descriptor, CLONE_NEWNET) == 0,
        f"setns failed: {os.strerror(ctypes.get_errno())}",
    )


def open_tun(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


class Link:
    """A client namespace and its link to the server namespace. The attributes may be changed at any
    time.
    """

    link_count = 0

    def __init__(self) -> None:
        self.round_trip_s = 0.04
        self.bits_per_s = {"up": 5e6, "down": 20e6}
        self.buffer_s = 1.0
        self.is_dropping = False  # Discards every packet.
        self.is_stalled = False  # Queues every packet, as a radio link does while it retransmits.
        self.byte_counts = {"up": 0, "down": 0}
        index, Link.link_count = Link.link_count, Link.link_count + 1
        self.client_address = f"10.202.{index}.2"
        self.server_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        server_tun = open_tun(f"link{index}")
        run_ip_commands(
            f"link set link{index} mtu 1400 txqueuelen 5000 up",
            f"route add {self.client_address}/32 dev link{index} congctl cubic",
        )
        self.client_namespace = enter_new_network_namespace()
        client_tun = open_tun("wan")
        run_ip_commands(
            "link set wan mtu 1400 txqueuelen 5000 up",
            f"address add {self.client_address}/32 dev wan",
            f"route add {SERVER_ADDRESS}/32 dev wan congctl cubic",
        )
        set_network_namespace(self.server_namespace)
        self._routes = {client_tun: ("up", server_tun), server_tun: ("down", client_tun)}
        threading.Thread(target=self._forward_packets, daemon=True).start()

    def set_profile(
        self, round_trip_s: float, downlink_bits_per_s: float, uplink_bits_per_s: float
    ) -> None:
        self.round_trip_s, self.bits_per_s = (
            round_trip_s,
            {"up": uplink_bits_per_s, "down": downlink_bits_per_s},
        )

    @contextmanager
    def enter_client_namespace(self) -> Iterator[None]:
        set_network_namespace(self.client_namespace)
        try:
            yield
        finally:
            set_network_namespace(self.server_namespace)

    def _forward_packets(self) -> None:
        in_flight: list[tuple[float, int, int, bytes]] = []
        stalled_packets: list[tuple[int, bytes]] = []
        end_times, counter = {"up": 0.0, "down": 0.0}, itertools.count()

        def schedule_packet(source: int, packet: bytes, may_overflow: bool) -> None:
            (direction, target), now = self._routes[source], time.monotonic()
            if may_overflow and end_times[direction] - now > self.buffer_s:
                return
            end_times[direction] = (
                max(now, end_times[direction]) + len(packet) * 8 / self.bits_per_s[direction]
            )
            heapq.heappush(
                in_flight,
                (end_times[direction] + self.round_trip_s / 2, next(counter), target, packet),
            )

        while True:
            timeout_s = (
                min(0.02, max(0.0, in_flight[0][0] - time.monotonic())) if in_flight else 0.02
            )
            readable = select.select(list(self._routes), [], [], timeout_s)[0]
            while stalled_packets and not self.is_stalled:
                schedule_packet(*stalled_packets.pop(0), may_overflow=False)
            for source in readable:
                packet = os.read(source, 65536)
                self.byte_counts[self._routes[source][0]] += len(packet)
                if self.is_dropping:
                    continue
                if self.is_stalled or stalled_packets:
                    stalled_packets.append((source, packet))
                else:
                    schedule_packet(source, packet, may_overflow=True)
            while in_flight and in_flight[0][0] <= time.monotonic():
                _, _, target, packet = heapq.heappop(in_flight)
                os.write(target, packet)


class BridgePort(Link):
    """A client namespace with the address 10.203.0.`index`, attached to the bridge `lan` as
    `port{index}`.
    """

    def __init__(self, index: int) -> None:
        self.server_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.client_namespace = enter_new_network_namespace()
        set_network_namespace(self.server_namespace)
        namespace_path = f"/proc/{os.getpid()}/fd/{self.client_namespace}"
        run_ip_commands(
            f"link add port{index} type veth peer name eth0 netns {namespace_path}",
            f"link set port{index} master lan up",
        )
        with self.enter_client_namespace():
            run_ip_commands(
                f"address add 10.203.0.{index}/24 dev eth0",
                "link set eth0 up",
                "route add default dev eth0",
            )


class RemoteDevice(Device):
    """A device that runs in the client namespace of `link`."""

    def __init__(self, device: Device, link: Link) -> None:
        self.__dict__.update(device.__dict__)
        self.link = link

    def start(self, offline: bool = False, command_prefix: Sequence[str] = ()) -> Device:
        return start_device(self, *(["--offline"] if offline else []))

    @contextmanager
    def open_response(self, *arguments, **keywords):
        with (
            self.link.enter_client_namespace(),
            super().open_response(*arguments, **keywords) as response,
        ):
            yield response


def start_device(device: Device, *options: str) -> Device:
    """Run `hoska device` with `options`."""
    command = [
        device.environment.binary,
        "device",
        "--data-dir",
        str(device.data_directory),
        *options,
    ]
    with (
        device.link.enter_client_namespace() if isinstance(device, RemoteDevice) else nullcontext()
    ):
        device.process, api = device.environment.start_server(
            command, device.data_directory / "api.json"
        )
    device.url, device.token = api["url"], api["token"]
    return device


def start_routed_cluster(environment: Environment, relay_count: int = 3) -> Cluster:
    """Start relays on SERVER_ADDRESS, which client namespaces can reach. `relays` is ordered by
    port.
    """
    directory = environment.allocate_path("network")
    addresses = [f"{SERVER_ADDRESS}:{FIRST_RELAY_PORT + index}" for index in range(relay_count)]
    run_command(environment, "network", "create", "--data-dir", str(directory), *addresses)
    relays = []
    for address in addresses:
        port_suffix = ":" + address.rpartition(":")[2] + '"'
        config_path = next(
            path
            for path in directory.glob("relays/*/relay.toml")
            if port_suffix in path.read_text()
        )
        command = [environment.binary, "relay", "--config", str(config_path)]
        process = environment.start_process(command, environment.root / "relays.log")
        relays.append(
            Relay(
                environment, config_path.parent.name, config_path.parent / "data", command, process
            )
        )
    cluster = Cluster(environment, relays[0].process, str(directory / "network.json"), relays)
    wait_until_ready(cluster)
    return cluster


def wait_until_ready(cluster: Cluster, timeout_s: float = 30) -> None:
    command = [cluster.environment.binary, "cluster", "status", "--network", cluster.network]

    def is_ready():
        return subprocess.run(command, capture_output=True).returncode == 0

    wait_until(is_ready, "all relays are ready", timeout_s, 0.2)


def run_command(environment: Environment, *arguments: str) -> str:
    result = subprocess.run(
        [environment.binary, *arguments], cwd=environment.root, capture_output=True, text=True
    )
    require(
        result.returncode == 0,
        f"hoska {arguments[:2]} exited with code {result.returncode}: {result.stderr[-300:]}",
    )
    return result.stdout


def wait_until_caught_up(device: Device, timeout_s: float = 30) -> None:
    def is_ready():
        return (state := get_connectivity(device))["is_caught_up"] and state["standby"]

    wait_until(is_ready, f"{device.name} is caught up and has a standby", timeout_s, 0.05)


def list_texts(device: Device, group_id: str) -> list[str]:
    try:
        return [message["text"] for message in device.get_messages(group_id)]
    except HttpError as error:
        require(error.status == 404, str(error))
        return []


def run_scenario(scenario: Callable[[Environment, bool], tuple[bool, str]]) -> None:
    """Run `scenario(environment, is_control)` on tmpfs in new namespaces. It returns
    (is_promise_kept, summary).
    """
    try:
        with Environment(
            Path(os.environ.get("HOSKA_BINARY", "target/release/hoska"))
        ) as environment:
            unshare_namespace(CLONE_NEWNS)
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "tmpfs", str(environment.root)],
                check=True,
            )
            try:
                enter_new_network_namespace()
                run_ip_commands(f"address add {SERVER_ADDRESS}/32 dev lo")
                is_promise_kept, summary = scenario(environment, "--control" in sys.argv)
            finally:
                subprocess.run(["umount", "--lazy", str(environment.root)], check=False)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_promise_kept else 1)
