"""Millions of imported orphans make the live messages of another group late. Requires the Python
package blake3.
"""

import base64
import itertools
import os
import struct
import time

from support.client import Environment, wait_until
from support.common import IS_CONTROL
from support.device import (
    CLASS_MESSAGE,
    PromiseViolation,
    enter_namespaces,
    mount_tmpfs,
    request_status,
    run_scenario,
    unmount,
    wait_for_group,
)

IMPORT_COUNT = 1 if IS_CONTROL else 35
KEY_COUNT_PER_IMPORT = 200
MESSAGE_COUNT_PER_KEY = 500
OBSERVATION_S = 30
DEADLINE_S = 10
EPOCHS = itertools.count(1)


def build_orphan_lines(topic: bytes) -> list[bytes]:
    """Return well-formed messages whose key events exist nowhere."""
    import blake3

    lines = []
    for _ in range(KEY_COUNT_PER_IMPORT):
        key_id = os.urandom(32)
        header = (
            b"\x01"
            + topic
            + bytes([CLASS_MESSAGE, 2])
            + struct.pack(">I", next(EPOCHS))
            + key_id
            + b"\0\0"
        )
        for _ in range(MESSAGE_COUNT_PER_KEY):
            envelope = header + os.urandom(44)
            event_id = (
                key_id[:4]
                + blake3.blake3(envelope, derive_key_context="hoska v1 event id").digest()[4:]
            )
            lines.append(
                b'{"id":"%s","envelope":"%s"}'
                % (event_id.hex().encode(), base64.b64encode(envelope))
            )
    return lines


def run(environment: Environment) -> None:
    mount_tmpfs(environment.root, 3000)
    try:
        cluster = environment.start_cluster()
        sender, courier = (cluster.create_device(name).start() for name in ("sender", "courier"))
        group_id = sender.create_group("live", [courier])
        wait_for_group([courier], group_id)
        courier.stop()
        courier.start(offline=True)
        topic = os.urandom(32)
        for _ in range(IMPORT_COUNT):
            courier.import_lines(build_orphan_lines(topic))
        held_count = courier.get_status()["held"]
        courier.stop()
        courier.start()

        delays, end = [], time.monotonic() + OBSERVATION_S
        while time.monotonic() < end:
            event_id = sender.wait_until_saved(sender.send_message(group_id, "live", urgent=True))[
                "event_id"
            ]
            start, path = time.monotonic(), f"/v1/groups/{group_id}/messages/{event_id}"
            wait_until(
                lambda: request_status(courier, "GET", path)[0] == 200, "the message is applied", 60
            )
            delays.append(time.monotonic() - start)
            time.sleep(0.3)
        print("longest delays:", [round(delay, 1) for delay in sorted(delays)[-4:]])
        print(*courier.data_directory.with_suffix(".log").read_text().splitlines()[-3:], sep="\n")
        if max(delays) > DEADLINE_S:
            raise PromiseViolation(
                f"expected: urgent messages are applied within {DEADLINE_S} s; got: "
                f"{max(delays):.1f} s with {held_count} held"
            )
    finally:
        unmount(environment.root)


enter_namespaces()
run_scenario(run)
