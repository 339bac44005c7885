#!/usr/bin/env python3
"""One connection that keeps replacing its subscriptions must not grow a relay's memory without
bound.
"""

import os
import re
import threading
import time
from contextlib import suppress
from pathlib import Path

from support.client import Environment, Relay
from support.common import IS_CONTROL, run_scenario
from support.relay import get_address, get_cluster_status

HANDLE_COUNT = 16_000
DURATION_S = 60
MAX_RESIDENT_MIB = 1024
SUBSCRIBE_DELIVER = b"\1\0"


def get_resident_mib(relay: Relay) -> int:
    status = Path(f"/proc/{relay.process.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) >> 10


def run(environment: Environment) -> tuple[bool, str]:
    from support.device_protocol import DeviceConnection
    from support.tls import encode_varint

    def build_frame() -> bytes:
        subscriptions = (encode_varint(handle) + os.urandom(36) for handle in range(HANDLE_COUNT))
        return SUBSCRIBE_DELIVER + encode_varint(HANDLE_COUNT) + b"".join(subscriptions)

    def discard_input() -> None:
        with suppress(OSError):
            while connection.socket.recv(1 << 20):
                pass

    cluster = environment.start_cluster(3)
    relay = cluster.relays[0]
    connection = DeviceConnection(get_address(relay), cluster.network)
    threading.Thread(target=discard_input, daemon=True).start()
    # The same handles alternate between two sets of topics. The control repeats one set.
    frames = [build_frame() for _ in range(1 if IS_CONTROL else 2)]
    initial_mib, started_at, frame_count = get_resident_mib(relay), time.monotonic(), 0
    # A relay that closes the connection, or stops reading it, is correct.
    with suppress(OSError):
        while (
            time.monotonic() < started_at + DURATION_S
            and get_resident_mib(relay) <= MAX_RESIDENT_MIB
        ):
            connection.send_frame(frames[frame_count % len(frames)])
            frame_count += 1
    resident_mib, elapsed_s = get_resident_mib(relay), time.monotonic() - started_at
    print(get_cluster_status(cluster))
    return resident_mib <= MAX_RESIDENT_MIB, (
        f"expected at most {MAX_RESIDENT_MIB} MiB for one connection with {HANDLE_COUNT} "
        "subscriptions; "
        f"got {resident_mib} MiB after {elapsed_s:.0f} s, from {initial_mib} MiB"
    )


run_scenario(run)
