"""What the scripts of several subjects share."""

from __future__ import annotations

import ctypes
import os
import re
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from support.client import (
    ContractError,
    Device,
    Environment,
    HttpError,
    Json,
    require,
    wait_until,
)
from support.client import allocate_port as allocate_port

BINARY = Path(os.environ.get("HOSKA_BINARY", "target/release/hoska"))
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNS, CLONE_NEWNET = 0x00020000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def get_binary(variable: str = "HOSKA_BINARY") -> str:
    default = "target/release/hoska" if variable == "HOSKA_BINARY" else None
    path = os.environ.get(variable, default)
    require(path, f"{variable} is not set")
    return str(Path(path).resolve())


def run_command(
    binary: str, *arguments: object, stdin: str = "", check: bool = True, timeout_s: float = 120
) -> subprocess.CompletedProcess[str]:
    command = [binary, *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=timeout_s)
    require(
        not check or result.returncode == 0,
        f"{command[1:4]} exited with {result.returncode}: {result.stderr[-400:]}",
    )
    return result


def run_scenario(scenario: Callable[[Environment], tuple[bool, str]]) -> None:
    """Exit with 0 if `scenario` returns True, with 1 if it returns False, and with 2 if it
    raises.
    """
    try:
        with Environment(BINARY) as environment:
            is_kept, summary = scenario(environment)
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)


def get_texts(device: Device, group_id: str) -> list[str]:
    return [message["text"] for message in device.get_messages(group_id)]


def get_membership(device: Device, group_id: str) -> str | None:
    groups = device.request_json("GET", "/v1/groups")["groups"]
    return next((group["membership"] for group in groups if group["group_id"] == group_id), None)


def decode_varint(content: bytes, offset: int) -> tuple[int, int]:
    """Return the value at `offset` and the offset after it."""
    value = shift = 0
    while content[offset] & 128:
        value, shift, offset = value | (content[offset] & 127) << shift, shift + 7, offset + 1
    return value | content[offset] << shift, offset + 1


def measure_wait(
    condition: Callable[[], object], timeout_s: float, interval_s: float = 0.05
) -> float | None:
    """Return the seconds until `condition` is truthy, or None after `timeout_s`."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout_s:
            return None
        time.sleep(interval_s)
    return time.monotonic() - start_time


class RelayClock:
    """Advances the monotonic clock of unchanged relays through LD_PRELOAD, so that days pass at
    once. Needs `cc`.
    """

    SOURCE = r"""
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

static volatile int64_t *offset_s;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void initialize(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!offset_s) initialize();
    int result = real_clock_gettime(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += *offset_s;
    return result;
}

/* FUTEX_WAIT_BITSET takes an absolute monotonic deadline. */
long syscall(long number, ...) {
    if (!offset_s) initialize();
    long arguments[6];
    struct timespec deadline;
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    if (number == SYS_futex && (arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET &&
        arguments[3]) {
        deadline = *(struct timespec *)arguments[3];
        deadline.tv_sec = deadline.tv_sec > *offset_s ? deadline.tv_sec - *offset_s : 0;
        arguments[3] = (long)&deadline;
    }
    return real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3],
        arguments[4], arguments[5]);
}
"""

    def __init__(self, environment: Environment) -> None:
        library, self.offset_file = (
            environment.allocate_path("clock.so"),
            environment.allocate_path("offset"),
        )
        command = ["cc", "-shared", "-fPIC", "-O2", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=self.SOURCE, text=True, check=True)
        self.offset_s = 0
        self.offset_file.write_bytes(bytes(8))
        self.command_prefix = [
            "env",
            f"LD_PRELOAD={library}",
            f"CLOCK_OFFSET_FILE={self.offset_file}",
        ]

    def advance_hours(self, hours: int) -> None:
        self.offset_s += hours * 3600
        with self.offset_file.open("r+b") as file:
            file.write(self.offset_s.to_bytes(8, sys.byteorder))


def get_connectivity(device: Device) -> Json:
    return device.request_json("GET", "/v1/connectivity")


def get_group(device: Device, group_id: str) -> Json:
    return device.request_json("GET", f"/v1/groups/{group_id}")


def poll_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Like `wait_until`, but return False at the timeout."""
    try:
        wait_until(condition, "the condition holds", timeout_s, 0.1)
    except HttpError:
        raise
    except ContractError:
        return False
    return True


def run_script(check: Callable[[Environment, bool], str | None]) -> None:
    """Exit with 1 if `check(environment, is_control)` returns a violation, with 2 if it raises, and
    otherwise with 0.
    """
    try:
        with Environment(Path(get_binary())) as environment:
            violation = check(environment, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(violation or "the promise holds")
    sys.exit(1 if violation else 0)


def set_limit(config: str, name: str, value: int) -> str:
    """Return the text of a relay.toml with a field of `[limits]` set."""
    config = re.sub(rf"(?m)^{name} = .*\n", "", config)
    require("[limits]\n" in config, "relay.toml has no [limits]")
    return config.replace("[limits]\n", f"[limits]\n{name} = {value}\n")
