"""Shared set-up for the scale reproductions. Requires root, Linux, Python 3.11 and `cc`."""

from __future__ import annotations

import ctypes
import fcntl
import json
import os
import struct
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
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
from support.common import BINARY, get_connectivity, get_membership

CLONE_NEWNS = 0x00020000
DELIVERY_DEADLINE_S = 10


def map_concurrently(function: Callable, items: Iterable, thread_count: int = 16) -> list:
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def issue_credential(cluster: Cluster, device: Device) -> str:
    """Return the path of a network file with a new credential, so that `device` shares no relay
    quota.
    """
    path = f"{device.data_directory}.json"
    command = [
        cluster.environment.binary,
        "network",
        "issue-credential",
        "--data-dir",
        str(Path(cluster.network).parent),
    ]
    subprocess.run([*command, "--output", path], capture_output=True, check=True, timeout=60)
    return path


def create_unlinked_device(cluster: Cluster, name: str) -> Device:
    device = Device(cluster.environment, name)
    command = [
        cluster.environment.binary,
        "init",
        "--link",
        "--data-dir",
        str(device.data_directory),
    ]
    subprocess.run(
        [*command, "--network", issue_credential(cluster, device)],
        capture_output=True,
        check=True,
        timeout=60,
    )
    return device


def create_users(cluster: Cluster, prefix: str, count: int) -> list[Device]:
    """Return `count` stopped devices with the attributes `contact` and `user_id`."""

    def initialize_device(device: Device) -> Device:
        command = [
            cluster.environment.binary,
            "init",
            "--json",
            "--data-dir",
            str(device.data_directory),
        ]
        command += ["--network", issue_credential(cluster, device), "--name", device.name]
        output = json.loads(
            subprocess.run(command, capture_output=True, check=True, timeout=60).stdout
        )
        device.contact, device.user_id = output["contact"], output["user_id"]
        return device

    return map_concurrently(
        initialize_device,
        [Device(cluster.environment, f"{prefix}{index}") for index in range(count)],
    )


def wait_for_membership(devices: Sequence[Device], group_id: str, timeout_s: float = 60) -> None:
    for device in devices:
        wait_until(
            lambda: get_membership(device, group_id) == "member",
            f"{device.name} is a member",
            timeout_s,
            0.05,
        )


def wait_for_uploads(*devices: Device, timeout_s: float = 60) -> None:
    for device in devices:
        wait_until(
            lambda: device.get_status()["unsaved"] == 0,
            f"unsaved is 0 on {device.name}",
            timeout_s,
            0.05,
        )


def read_cpu_time_s(device: Device) -> float:
    fields = Path(f"/proc/{device.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_run_queue_time_s(device: Device) -> float:
    """Return how long the threads of `device` have waited for a core."""
    paths = Path(f"/proc/{device.process.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[1]) for path in paths) / 1e9


def run_scenario(scenario: Callable[[Environment], tuple[bool, str]]) -> None:
    """Run `scenario` on a tmpfs in a private mount namespace. It returns (is_promise_kept,
    summary).
    """
    try:
        with Environment(BINARY) as environment:
            require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=16g,mode=700", "tmpfs", str(environment.root)],
                check=True,
            )
            try:
                is_promise_kept, summary = scenario(environment)
            finally:
                subprocess.run(["umount", "--lazy", str(environment.root)], check=False)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_promise_kept else 1)


# Adds the two offsets of the shared file CLOCK_STATE, in seconds, to the monotonic clock and the
# wall clock.
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t monotonic_s, wall_s; } *offsets;
static int (*next_clock_gettime)(clockid_t, struct timespec *);
static long (*next_syscall)(long, ...);

__attribute__((constructor)) static void initialize(void) {
    next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    next_syscall = dlsym(RTLD_NEXT, "syscall");
    int descriptor = open(getenv("CLOCK_STATE"), O_RDONLY);
    offsets = mmap(NULL, sizeof *offsets, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!offsets) initialize();
    int result = next_clock_gettime(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += offsets->monotonic_s;
    if (clock == CLOCK_REALTIME) time->tv_sec += offsets->wall_s;
    return result;
}

/* Converts absolute futex deadlines back to the kernel's clock. */
long syscall(long number, ...) {
    long values[6];
    struct timespec deadline;
    va_list arguments;
    va_start(arguments, number);
    for (int index = 0; index < 6; index++) values[index] = va_arg(arguments, long);
    va_end(arguments);
    if (!offsets) initialize();
    if (number == SYS_futex && (values[1] & 0x17f) == FUTEX_WAIT_BITSET && values[3]) {
        deadline = *(struct timespec *)values[3];
        deadline.tv_sec = deadline.tv_sec > offsets->monotonic_s ? deadline.tv_sec -
            offsets->monotonic_s : 0;
        values[3] = (long)&deadline;
    }
    return next_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
"""
SECONDS_PER_HOUR, SECONDS_PER_DAY = 3600, 86_400


class DeviceClock:
    """Starts a device with adjustable clocks. A step of the monotonic clock alone stands for idle
    running time.
    """

    def __init__(self, device: Device) -> None:
        self.device, self.monotonic_s, self.wall_s = device, 0, 0
        library_path = device.environment.root / "clock.so"
        if not library_path.exists():
            command = [
                "cc",
                "-shared",
                "-fPIC",
                "-O2",
                "-x",
                "c",
                "-",
                "-o",
                str(library_path),
                "-ldl",
            ]
            subprocess.run(command, input=CLOCK_LIBRARY_SOURCE.encode(), check=True)
        self.state_path = device.environment.allocate_path("clock-state")
        self.state_path.write_bytes(bytes(16))
        self.command_prefix = [
            "env",
            f"LD_PRELOAD={library_path}",
            f"CLOCK_STATE={self.state_path}",
        ]

    def start_device(self, *options: str) -> Device:
        device = self.device
        command = [
            *self.command_prefix,
            device.environment.binary,
            "device",
            "--data-dir",
            str(device.data_directory),
        ]
        device.process, api = device.environment.start_server(
            [*command, *options], device.data_directory / "api.json"
        )
        device.url, device.token = api["url"], api["token"]
        return device

    def add_offsets(self, monotonic_s: int, wall_s: int = 0) -> None:
        self.monotonic_s, self.wall_s = self.monotonic_s + monotonic_s, self.wall_s + wall_s
        with self.state_path.open("r+b", buffering=0) as file:
            file.write(struct.pack("qq", self.monotonic_s, self.wall_s))

    def start_traffic_source(self, cluster: Cluster) -> None:
        """Add the running device to a second group, whose messages `advance_time` needs."""
        self.source = create_users(cluster, "source", 1)[0].start()
        self.group_id = self.source.create_group("weather", [self.device])
        wait_for_membership([self.device], self.group_id)

    def advance_time(self, duration_s: int, settle_time_s: float = 0.03) -> None:
        """Add `duration_s` of connected time. A message wakes the device, so that its edge does not
        time out.
        """
        self.add_offsets(duration_s)
        self.source.send_message(self.group_id, "report")
        time.sleep(settle_time_s)


def wait_until_caught_up(device: Device, timeout_s: float = 30) -> None:
    def is_ready():
        return (state := get_connectivity(device))["is_caught_up"] and state["standby"]

    wait_until(is_ready, f"{device.name} is caught up and has a standby", timeout_s, 0.005)


def list_missing(device: Device) -> list[Json]:
    return device.request_json("GET", "/v1/held")["missing"]


def corrupt_first_rotation(cluster: Cluster, group_id: str, skipped_count: int) -> None:
    """Flip one byte in every relay's copy of the key event that follows the group's first
    `skipped_count` ones.
    """
    for relay in cluster.relays:
        relay.process.kill()
    for relay in cluster.relays:
        with (relay.data_directory / "log" / "0000000000").open("r+b") as log:
            offset, length = list_key_records(relay, group_id)[skipped_count]
            log.seek(offset + 16 + length - 1)
            last_byte = log.read(1)[0]
            log.seek(-1, os.SEEK_CUR)
            log.write(bytes([last_byte ^ 1]))
    for relay in cluster.relays:
        relay.restart()
    command = [cluster.environment.binary, "cluster", "status", "--network", cluster.network]
    wait_until(
        lambda: subprocess.run(command, capture_output=True).returncode == 0,
        "all relays are ready",
        30,
        0.2,
    )


def list_key_records(relay, group_id: str) -> list[tuple[int, int]]:
    """Return the offset and length of each key event. A record is `length u32 | marker u32 |
    checksum 8 | envelope`.
    """
    content, offset, records = (relay.data_directory / "log" / "0000000000").read_bytes(), 0, []
    while offset + 16 <= len(content) and (length := struct.unpack_from(">I", content, offset)[0]):
        envelope = content[offset + 16 : offset + 16 + length]
        if envelope[1:33].hex() == group_id and envelope[33] == 0 and envelope[34] == 4:
            records.append((offset, length))
        offset += 16 + length
    return records


def create_orphans(
    cluster: Cluster, message_count: int, text_length: int = 20
) -> tuple[str, Device, Device]:
    """Return a group, its sender and its recipient, both stopped. The relays have lost the key that
    all messages need.
    """
    sender, recipient, third_member = create_users(cluster, "user", 3)
    body = {"name": "relief", "contacts": [recipient.contact, third_member.contact]}
    group_id = sender.start().request_json("POST", "/v1/groups", body)["group_id"]
    wait_for_membership([recipient.start()], group_id)
    wait_for_uploads(sender, recipient)
    recipient.stop()
    key_count = max(len(list_key_records(relay, group_id)) for relay in cluster.relays)
    sender.remove_member(group_id, third_member.user_id)
    time.sleep(1)
    for first in range(0, message_count, 2000):
        indexes = range(first, min(first + 2000, message_count))
        sender.send_batch(group_id, [f"{index} ".ljust(text_length, "x") for index in indexes])
    wait_for_uploads(sender)
    time.sleep(1)
    sender.stop()
    corrupt_first_rotation(cluster, group_id, key_count)
    return group_id, sender, recipient


# Forwards packets between two TUN descriptors after a fixed delay. Arguments: descriptor,
# descriptor, delay in ms.
DELAY_LINE_SOURCE = r"""
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

struct packet { struct packet *next; long due_ms; int length; char bytes[]; };

static long read_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

int main(int count, char **arguments) {
    int is_child = fork() == 0, source = atoi(arguments[1 + is_child]), target = atoi(arguments[2 -
        is_child]);
    struct packet *head = NULL, *tail = NULL;
    static char buffer[65536];
    for (;;) {
        long timeout_ms = head ? head->due_ms - read_time_ms() : 1000;
        poll(&(struct pollfd){source, POLLIN}, 1, timeout_ms < 0 ? 0 : timeout_ms);
        for (int length, index = 0; index < 256 && (length = read(source, buffer, sizeof buffer)) >
            0; index++) {
            struct packet *packet = malloc(sizeof *packet + length);
            *packet = (struct packet){NULL, read_time_ms() + atoi(arguments[3]), length};
            memcpy(packet->bytes, buffer, length);
            if (head) tail->next = packet; else head = packet;
            tail = packet;
        }
        while (head && head->due_ms <= read_time_ms()) {
            struct packet *packet = head;
            if (write(target, packet->bytes, packet->length) < 0) {}
            head = packet->next;
            free(packet);
        }
    }
}
"""
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
SERVER_ADDRESS = "10.201.0.1"


def open_tun(name: str, local_address: str, remote_address: str, rate: str | None) -> int:
    """Create a TUN interface in the thread's namespace, with outgoing packets limited to `rate`."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    commands = [f"link set {name} mtu {1400 if rate else 9000} txqueuelen 5000 up"]
    commands += [f"address add {local_address} peer {remote_address} dev {name}"]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    if rate:
        command = [
            "tc",
            "qdisc",
            "add",
            "dev",
            name,
            "root",
            "tbf",
            "rate",
            rate,
            "burst",
            "3000",
            "latency",
            "1s",
        ]
        subprocess.run(command, check=True)
    return descriptor


def create_network_namespace() -> int:
    """Move this thread to a new anonymous network namespace, and return its descriptor."""
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def set_network_namespace(descriptor: int) -> None:
    require(ctypes.CDLL(None).setns(descriptor, CLONE_NEWNET) == 0, "setns(CLONE_NEWNET) failed")


def start_routed_cluster(environment: Environment) -> Cluster:
    """Start three relays in a new namespace, which the returned cluster has as `namespace`."""
    namespace = create_network_namespace()
    subprocess.run(["ip", "address", "add", f"{SERVER_ADDRESS}/32", "dev", "lo"], check=True)
    directory = environment.allocate_path("network")
    addresses = [f"{SERVER_ADDRESS}:{7400 + index}" for index in range(3)]
    command = [environment.binary, "network", "create", "--data-dir", str(directory), *addresses]
    subprocess.run(command, check=True, capture_output=True)
    relays = []
    for config_path in directory.glob("relays/*/relay.toml"):
        command = [environment.binary, "relay", "--config", str(config_path)]
        process = environment.start_process(command, environment.root / "relays.log")
        relays.append(
            Relay(
                environment, config_path.parent.name, config_path.parent / "data", command, process
            )
        )
    cluster = Cluster(environment, relays[0].process, str(directory / "network.json"), relays)
    command = [environment.binary, "cluster", "status", "--network", cluster.network]
    wait_until(
        lambda: subprocess.run(command, capture_output=True).returncode == 0,
        "all relays are ready",
        30,
        0.2,
    )
    command = ["cc", "-O2", "-x", "c", "-", "-o", str(environment.root / "delay-line")]
    subprocess.run(command, input=DELAY_LINE_SOURCE.encode(), check=True)
    cluster.namespace, cluster.link_count = namespace, 0
    return cluster


def create_link(
    cluster: Cluster,
    round_trip_ms: int,
    downlink_rate: str | None = None,
    uplink_rate: str | None = None,
) -> int:
    """Move this thread to a new namespace with a link to the relays, and return that namespace."""
    cluster.link_count += 1
    address = f"10.202.0.{cluster.link_count}"
    set_network_namespace(cluster.namespace)
    descriptors = [open_tun(f"link{cluster.link_count}", SERVER_ADDRESS, address, downlink_rate)]
    namespace = create_network_namespace()
    descriptors.append(open_tun("wan", address, SERVER_ADDRESS, uplink_rate))
    command = [
        str(cluster.environment.root / "delay-line"),
        *map(str, descriptors),
        str(round_trip_ms // 2),
    ]
    # The environment ends the process group of each of its children.
    cluster.environment._children.append(
        subprocess.Popen(command, pass_fds=descriptors, start_new_session=True)
    )
    return namespace
