#!/usr/bin/env python3
"""One relay that follows each delivery with a corrupted copy must not make honest nodes store
events without end.
"""

import random
import time

from support.client import Environment, wait_until
from support.common import IS_CONTROL, decode_varint, run_scenario
from support.libraries import (
    DELIVER,
    MEMORY_LIMIT_PREFIX,
    ProxySession,
    encode_envelope,
    expand_envelope,
    get_edge,
    get_texts,
    measure_directory,
    start_device,
    start_proxied_cluster,
)

MEMBER_COUNT = 8
DURATION_S = 30
MAX_EVENT_COUNT = 1000


def run(environment: Environment) -> tuple[bool, str]:
    cluster, proxy = start_proxied_cluster(environment)
    generator = random.Random(1)

    def flip_bit(envelope: bytes) -> bytes:
        offset = generator.randrange(len(envelope))
        return (
            envelope[:offset]
            + bytes([envelope[offset] ^ 1 << generator.randrange(8)])
            + envelope[offset + 1 :]
        )

    def append_corrupted_copy(_: ProxySession, frame: bytes) -> list[bytes]:
        if frame[0] != DELIVER:
            return [frame]
        _, offset = decode_varint(frame, 1)
        return [
            frame,
            frame[:offset] + encode_envelope(flip_bit(expand_envelope(frame, offset, b"")[0])),
        ]

    admin = start_device(cluster, "admin", has_proxied_edge=False)
    members = [start_device(cluster, "member", has_proxied_edge=True) for _ in range(MEMBER_COUNT)]
    phone = cluster.create_device("phone").start(offline=True)
    group_id = admin.create_group("Logistics", [*members, phone])
    admin.wait_until_saved(admin.send_message(group_id, "first"))
    for member in members:
        wait_until(lambda: get_texts(member, group_id), "a member has the first message")

    if not IS_CONTROL:
        proxy.rewrite_frame = append_corrupted_copy

    # The group has not invited the tablet, which therefore writes one notice to the group's inbox.
    tablet = cluster.create_device("tablet", link=True).start(command_prefix=MEMORY_LIMIT_PREFIX)
    phone.link_device(tablet)
    tablet.import_lines(phone.export_lines())
    wait_until(lambda: admin.get_status()["opaque"], "the admin has the tablet's notice", 20)

    started_at, event_count = time.monotonic(), 0
    while time.monotonic() - started_at < DURATION_S and event_count <= 20 * MAX_EVENT_COUNT:
        time.sleep(3)
        event_count = admin.get_status()["opaque"]
        print(
            f"{time.monotonic() - started_at:3.0f} s: {event_count} opaque events on the "
            "admin's device, "
            f"{measure_directory(cluster.relays[1].data_directory / 'log') >> 10} KiB in "
            "an honest relay's log, "
            f"{sum(get_edge(member) == cluster.relays[0].id for member in members)} "
            "members on the faulty edge",
            flush=True,
        )
    return event_count <= MAX_EVENT_COUNT, (
        f"expected at most {MAX_EVENT_COUNT} opaque events on a device with an honest "
        "edge after one notice; "
        f"got {event_count} after {time.monotonic() - started_at:.0f} s"
    )


run_scenario(run)
