#!/usr/bin/env python3
"""Delays each packet that the router of `support.history` forwards, through one TUN interface."""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import sys
import time
from pathlib import Path

from support.client import wait_until
from support.history import run_ip_commands

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
INTERFACE = "delay"
# The offsets in an IPv4 header of the third octets, which are the hosts' indices.
SOURCE_OFFSET, DESTINATION_OFFSET = 14, 18


def install_packet_delay(environment, max_round_trip_s, seed):
    """Call in the router's namespace. The rules follow those of `Network.block_packets`."""
    command = [sys.executable, str(Path(__file__).resolve()), str(max_round_trip_s), str(seed)]
    environment.start_process(command, environment.root / "delay.log")
    settings = Path("/proc/sys/net/ipv4/conf")
    wait_until((settings / INTERFACE).exists, "the TUN interface exists")
    for name in ("all", INTERFACE):
        (settings / name / "rp_filter").write_text("0")
    run_ip_commands(
        f"link set {INTERFACE} txqueuelen 20000 up",
        f"route add default dev {INTERFACE} table 7",
        f"rule add iif {INTERFACE} priority 30000 lookup main",
        "rule add iif lo priority 30001 lookup main",
        "rule add from 10.9.0.0/16 priority 30002 lookup 7",
    )


def forward_packets(max_round_trip_s, seed):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", INTERFACE.encode(), IFF_TUN | IFF_NO_PI))
    generator = random.Random(seed)
    delays = [generator.uniform(0, max_round_trip_s / 4) for _ in range(256)]
    queue, counter = [], itertools.count()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            delay_s = delays[packet[SOURCE_OFFSET]] + delays[packet[DESTINATION_OFFSET]]
            if packet[0] >> 4 == 4:
                heapq.heappush(queue, (time.monotonic() + delay_s, next(counter), packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[2])


if __name__ == "__main__":
    forward_packets(float(sys.argv[1]), int(sys.argv[2]))
