#!/usr/bin/env python3
"""Comparisons of a client that has disconnected must not keep other devices from catching up."""

import os
import socket
import threading
import time
from contextlib import suppress

from support.client import Environment, Relay, require
from support.common import IS_CONTROL, run_scenario
from support.relay import get_address, get_cluster_status, wait_for_texts

BATCH_COUNT, BATCH_LENGTH = 60, 1000
QUERY_COUNT, RANGE_COUNT = 60, 256
DELIVERY_TIMEOUT_S = 45


def run(environment: Environment) -> tuple[bool, str]:
    from support.device_protocol import DeviceConnection
    from support.tls import encode_varint

    cluster = environment.start_cluster(3)
    alice, bob, carol = (cluster.create_device(name).start() for name in ("alice", "bob", "carol"))
    group_id = alice.create_group("Logistics", [bob, carol])
    alice.send_message(group_id, "first")
    require(not wait_for_texts(bob, group_id, ["first"], 20), "bob does not show the first message")
    bob.stop()
    alice.wait_until_saved(alice.send_message(group_id, "second"))

    def connect(relay: Relay) -> DeviceConnection:
        def discard_input() -> None:
            with suppress(OSError):
                while connection.socket.recv(1 << 20):
                    pass

        connection = DeviceConnection(get_address(relay), cluster.network)
        threading.Thread(target=discard_input, daemon=True).start()
        return connection

    # The client fills one inbox with short events, within its quota.
    topic, connection = os.urandom(32), connect(cluster.relays[0])
    header = b"\1" + topic + b"\0\3" + bytes(4 + 32 + 2)
    for request_id in range(BATCH_COUNT):
        envelopes = (
            b"\0" + encode_varint(len(header) + 24) + header + os.urandom(24)
            for _ in range(BATCH_LENGTH)
        )
        connection.send_frame(
            bytes([3, request_id]) + encode_varint(BATCH_LENGTH) + b"".join(envelopes) + b"\0"
        )
        time.sleep(0.15)
    event_count = BATCH_COUNT * BATCH_LENGTH
    time.sleep(2)

    # Each range claims half of the epoch. The control claims none of it.
    compared_range = b"\0\0\0" + encode_varint(0 if IS_CONTROL else event_count // 2) + bytes(16)
    query = b"\0" + encode_varint(RANGE_COUNT) + compared_range * RANGE_COUNT
    for relay in cluster.relays:
        connection = connect(relay)
        with suppress(OSError):
            for request_id in range(QUERY_COUNT):
                connection.send_frame(
                    bytes([4, request_id])
                    + topic
                    + bytes(4)
                    + b"\2"
                    + bytes.fromhex(relay.id)
                    + query
                )
            time.sleep(0.5)
            connection.socket.shutdown(socket.SHUT_RDWR)

    # Live delivery needs no reader, so it shows whether the host is merely busy.
    started_at = time.monotonic()
    alice.send_message(group_id, "live")
    is_live_delivered = not wait_for_texts(carol, group_id, ["live"], 10)
    print(f"live delivery: {is_live_delivered} after {time.monotonic() - started_at:.1f} s")
    bob.start()
    started_at = time.monotonic()
    missing_texts = wait_for_texts(bob, group_id, ["second"], DELIVERY_TIMEOUT_S)
    elapsed_s = time.monotonic() - started_at
    print(get_cluster_status(cluster))
    return not missing_texts and elapsed_s <= 10, (
        "expected the saved message on bob within 10 s; got "
        f"{'none' if missing_texts else 'it'} after {elapsed_s:.0f} s"
    )


run_scenario(run)
