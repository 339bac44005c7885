#!/usr/bin/env python3
"""C12: two restarted relays withhold their receipts while the log reads of the third one hang.

With --control, the reads do not hang.
"""

from __future__ import annotations

import subprocess
import time
from pathlib import Path

from support.client import Environment, Relay, wait_until
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    get_cluster_status,
    restart_relay,
    wait_for_texts,
    wait_until_all_saved,
    wait_until_ready,
)

GROUP_COUNT = 24
TIMEOUT_S = 35
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t (*next_pread)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_log = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log/");
    while (is_log && !access(getenv("HANG_FLAG_PATH"), F_OK)) usleep(50000);
    return next_pread(descriptor, buffer, length, offset);
}
"""


def install_read_hook(relay: Relay) -> Path:
    """Restart `relay`, and return the path of a file whose existence blocks its disk reads."""
    library_path, flag_path = map(relay.environment.allocate_path, ("hang.so", "hang"))
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library_path), "-ldl"]
    subprocess.run(command, input=LIBRARY_SOURCE.encode(), check=True)
    variables = [f"LD_PRELOAD={library_path}", f"HANG_FLAG_PATH={flag_path}"]
    relay.command = ["env", *variables, *relay.command]
    restart_relay(relay)
    return flag_path


def check_saves(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster()
    flag_path = install_read_hook(cluster.relays[0])
    wait_until_ready(cluster)
    sender, reader = (cluster.create_device(name).start() for name in ("sender", "reader"))
    group_ids = [sender.create_group("group", [reader]) for _ in range(GROUP_COUNT)]

    def send_to_all_groups(text: str) -> list[str]:
        return [sender.send_message(group_id, text) for group_id in group_ids]

    send_to_all_groups("first")
    wait_for_texts(reader, group_ids[-1], ["first"], 20)
    wait_until_all_saved(sender)
    time.sleep(2)
    for relay in cluster.relays[1:]:
        relay.process.kill()
    operation_ids = send_to_all_groups("evacuate")

    def count_operations(state: str) -> int:
        return sum(sender.get_operation(it)["state"] == state for it in operation_ids)

    wait_until(
        lambda: all(sender.get_operation(it)["relays"] for it in operation_ids),
        "each message has one receipt",
        40,
        0.2,
    )
    if not IS_CONTROL:
        flag_path.touch()
    for relay in cluster.relays[1:]:
        restart_relay(relay)
    time.sleep(3)
    operation_ids = send_to_all_groups("after the restart")
    wait_until(lambda: count_operations("queued") == 0, "each message is sealed", 60, 0.2)

    started_at = time.monotonic()
    while count_operations("saved") < GROUP_COUNT and time.monotonic() - started_at < TIMEOUT_S:
        time.sleep(0.2)
    latency_s, saved_count = time.monotonic() - started_at, count_operations("saved")
    print(get_cluster_status(cluster))
    return saved_count == GROUP_COUNT, (
        f"expected {GROUP_COUNT} saved messages; got {saved_count}, {latency_s:.1f} s after sealing"
    )


if __name__ == "__main__":
    run_scenario(check_saves)
