"""Code that the relay reproduction scripts share. Requires Linux, Python 3.11 and `cc`."""

from __future__ import annotations

import os
import re
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3

from support.client import (  # noqa: F401
    Cluster,
    ContractError,
    Device,
    Environment,
    HttpError,
    Relay,
    require,
    wait_until,
)
from support.common import set_limit

BLOCK_LENGTH = 4096
SECONDS_PER_DAY = 86_400

# The library reads three 64-bit integers from the shared file FAULT_STATE.
# A read of a file under FAULT_PREFIX that overlaps bytes start..end behaves as on a disk with an
# unreadable sector: it returns the bytes before `start`, or fails with EIO if there are none.
# `clock_offset_s` is added to the monotonic clock, which stands for a longer running time.
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t start, end, clock_offset_s; } *state;
static const char *prefix;
static ssize_t (*next_pread)(int, void *, size_t, off64_t);
static ssize_t (*next_read)(int, void *, size_t);
static int (*next_clock_gettime)(clockid_t, struct timespec *);
static long (*next_syscall)(long, ...);

__attribute__((constructor)) static void initialize(void) {
    next_pread = dlsym(RTLD_NEXT, "pread64");
    next_read = dlsym(RTLD_NEXT, "read");
    next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    next_syscall = dlsym(RTLD_NEXT, "syscall");
    prefix = getenv("FAULT_PREFIX");
    int descriptor = open(getenv("FAULT_STATE"), O_RDONLY);
    state = mmap(NULL, sizeof *state, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

static int is_faulty(int descriptor) {
    char link[64], path[4096];
    if (!state || state->start >= state->end) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    return length >= (ssize_t)strlen(prefix) && !memcmp(path, prefix, strlen(prefix));
}

static ssize_t limit_length(size_t length, int64_t offset) {
    if (offset >= state->end || offset + (int64_t)length <= state->start) return length;
    if (offset < state->start) return state->start - offset;
    errno = EIO;
    return -1;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t allowed = is_faulty(descriptor) ? limit_length(length, offset) : (ssize_t)length;
    return allowed < 0 ? -1 : next_pread(descriptor, buffer, allowed, offset);
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    if (!next_read) initialize();
    ssize_t allowed = is_faulty(descriptor) ? limit_length(length, lseek(descriptor, 0, SEEK_CUR)) :
        (ssize_t)length;
    return allowed < 0 ? -1 : next_read(descriptor, buffer, allowed);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!next_clock_gettime) initialize();
    int result = next_clock_gettime(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += state->clock_offset_s;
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
    if (!next_syscall) initialize();
    if (number == SYS_futex && (values[1] & 0x17f) == FUTEX_WAIT_BITSET && values[3]) {
        deadline = *(struct timespec *)values[3];
        deadline.tv_sec = deadline.tv_sec > state->clock_offset_s ? deadline.tv_sec -
            state->clock_offset_s : 0;
        values[3] = (long)&deadline;
    }
    return next_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
"""


class FaultInjector:
    """Injects read errors and clock offsets into one relay, from that relay's next start on."""

    def __init__(self, relay: Relay, faulty_path: Path | None = None) -> None:
        environment = relay.environment
        library_path = environment.root / "faults.so"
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
            subprocess.run(command, input=FAULT_LIBRARY_SOURCE.encode(), check=True)
        self.state_path = environment.allocate_path("fault-state")
        self.state_path.write_bytes(bytes(24))
        prefix = (faulty_path or relay.data_directory / "log").resolve()
        variables = [
            f"LD_PRELOAD={library_path}",
            f"FAULT_STATE={self.state_path}",
            f"FAULT_PREFIX={prefix}",
        ]
        relay.command = ["env", *variables, *relay.command]

    def _write_state(self, offset: int, content: bytes) -> None:
        with self.state_path.open("r+b") as file:
            file.seek(offset)
            file.write(content)

    def fail_reads(self, start: int = 0, end: int = 1 << 62) -> None:
        self._write_state(0, struct.pack("qq", start, end))

    def restore_reads(self) -> None:
        self.fail_reads(0, 0)

    def set_clock_offset(self, day_count: float) -> None:
        self._write_state(16, struct.pack("q", int(day_count * SECONDS_PER_DAY)))


@dataclass
class Record:
    """A record of a relay's log: `length u32 | marker u32 | checksum 8 | envelope`."""

    offset: int
    envelope: bytes

    @property
    def end(self) -> int:
        return self.offset + 16 + len(self.envelope)

    @property
    def topic(self) -> str:
        return self.envelope[1:33].hex()

    @property
    def is_message(self) -> bool:
        return self.envelope[33] == 2

    @property
    def is_key(self) -> bool:
        return self.envelope[34] == 1


def get_log_path(relay: Relay) -> Path:
    return relay.data_directory / "log" / "0000000000"


def read_records(relay: Relay) -> list[Record]:
    """Parse the first file of an undamaged log."""
    content, offset, records = get_log_path(relay).read_bytes(), 0, []
    while offset + 16 <= len(content):
        (length,) = struct.unpack_from(">I", content, offset)
        records.append(Record(offset, content[offset + 16 : offset + 16 + length]))
        offset += 16 + length
    return records


def get_config_path(relay: Relay) -> Path:
    return Path(relay.command[-1])


def get_address(relay: Relay) -> str:
    return re.search(r'listen_address = "(.*)"', get_config_path(relay).read_text())[1]


def is_listening(relay: Relay) -> bool:
    host, port = get_address(relay).split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def restart_relay(relay: Relay, timeout_s: float = 30) -> None:
    relay.restart()
    wait_until(lambda: is_listening(relay), f"relay {relay.id[:8]} listens", timeout_s)


def restart_with_limit(relay: Relay, name: str, value: int) -> None:
    """Set a field of `[limits]` in relay.toml."""
    path = get_config_path(relay)
    path.write_text(set_limit(path.read_text(), name, value))
    restart_relay(relay)


def split_homes(cluster: Cluster, group_id: str) -> tuple[list[Relay], list[Relay]]:
    """Return the group's primary replicas and the other relays, in a cluster with one zone."""
    partition = (int(group_id[-4:], 16) % 1024).to_bytes(2, "big")

    def get_score(relay: Relay) -> bytes:
        content = partition + bytes.fromhex(relay.id)
        return blake3(content, derive_key_context="hoska v1 placement score").digest()

    def has_group(relay: Relay) -> bool:
        return get_log_path(relay).exists() and any(
            record.topic == group_id for record in read_records(relay)
        )

    ranking = sorted(cluster.relays, key=get_score, reverse=True)
    wait_until(lambda: all(map(has_group, ranking[:3])), "the primary replicas store the group")
    return ranking[:3], ranking[3:]


def run_operator_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [
        cluster.environment.binary,
        *arguments,
        "--data-dir",
        str(Path(cluster.network).parent),
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def get_cluster_status(cluster: Cluster) -> str:
    return run_operator_command(cluster, "cluster", "status").stdout.strip()


def wait_until_ready(cluster: Cluster, timeout_s: float = 30) -> None:
    def is_ready() -> bool:
        result = run_operator_command(cluster, "cluster", "status")
        return result.returncode == 0 and not re.search(
            r"\b[1-9]\d* under-replicated", result.stdout
        )

    wait_until(
        is_ready, "all relays are ready and no partition is under-replicated", timeout_s, 0.3
    )


def wait_until_all_saved(device: Device, timeout_s: float = 60) -> None:
    wait_until(
        lambda: device.get_status()["unsaved"] == 0, f"{device.name} has unsaved=0", timeout_s, 0.05
    )


def get_texts(device: Device, group_id: str) -> set[str]:
    try:
        return {message["text"] for message in device.get_messages(group_id)}
    except HttpError as error:
        if error.status != 404:
            raise
        return set()


def wait_for_texts(
    device: Device, group_id: str, texts: Sequence[str], timeout_s: float
) -> set[str]:
    """Return those of `texts` that `device` does not show after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while (
        missing_texts := set(texts) - get_texts(device, group_id)
    ) and time.monotonic() < deadline:
        time.sleep(0.5)
    return missing_texts


def create_offline_member(cluster: Cluster, name: str) -> tuple[Device, str]:
    """Return a stopped device that has never connected, and its contact."""
    device = cluster.create_device(name).start(offline=True)
    contact = device.get_identity()["contact"]
    device.stop()
    return device, contact


def create_group(creator: Device, contacts: Sequence[str]) -> str:
    return creator.request_json(
        "POST", "/v1/groups", {"name": "Logistics", "contacts": list(contacts)}
    )["group_id"]


class RetentionClock:
    """Sets a retention period of 30 days, and advances the running time of the cluster's relays."""

    def __init__(self, cluster: Cluster, has_retention: bool = True) -> None:
        self.cluster, self.day_count = cluster, 0.0
        self.relays = list(cluster.relays)
        self.injectors = [FaultInjector(relay) for relay in self.relays]
        for relay in self.relays:
            restart_relay(relay)
        for arguments in (["set-retention", "--days", "30"], ["publish"]) if has_retention else ():
            result = run_operator_command(cluster, "network", *arguments)
            require(result.returncode == 0, f"network {arguments[0]} failed: {result.stderr}")
        wait_until_ready(cluster)

    def advance_days(self, day_count: float) -> None:
        """Let the hourly sweep run, then restart each relay so that no timer has missed ticks."""
        self.day_count += day_count
        for injector in self.injectors:
            injector.set_clock_offset(self.day_count)
        time.sleep(3)
        for relay in self.relays:
            restart_relay(relay)


def enter_network_namespace() -> None:
    """Run this script again with its own loopback interface. Requires `unshare` and iproute2."""
    if "HOSKA_HAS_NETWORK_NAMESPACE" not in os.environ:
        os.environ["HOSKA_HAS_NETWORK_NAMESPACE"] = "1"
        options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    if subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"]).returncode != 0:
        sys.exit(2)


def limit_loopback_rate(rate: str) -> None:
    """Limit all traffic of the namespace that `enter_network_namespace` has created."""
    require(
        "HOSKA_HAS_NETWORK_NAMESPACE" in os.environ,
        "the script has no network namespace of its own",
    )
    command = [
        "tc",
        "qdisc",
        "replace",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        rate,
        "burst",
        "32kb",
        "latency",
        "100ms",
    ]
    subprocess.run(command, check=True)


def get_relay_status(cluster: Cluster, relay: Relay) -> str:
    return next(
        line for line in get_cluster_status(cluster).splitlines() if line.startswith(relay.id[:12])
    )


def parse_event_count(status: str) -> int:
    match = re.search(r"(\d+) events", status)
    return int(match[1]) if match else 0
