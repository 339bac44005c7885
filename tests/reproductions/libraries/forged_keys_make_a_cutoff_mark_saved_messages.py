#!/usr/bin/env python3
"""Forged key events must not make a connected removal mark a saved message. Requires `blake3`.

With --control, nothing is forged.
"""

import base64
import json
import os
import time

from blake3 import blake3

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.libraries import NONCE_LENGTH, get_texts, send_saved
from support.tls import prefix_length

FORGED_KEY_COUNT = 0 if IS_CONTROL else 400


def forge_export_lines(group_id: str) -> list[bytes]:
    """Return a chain of key events of random bytes, which starts at the group's create event."""
    lines, topic = [], bytes.fromhex(group_id)
    dependency = topic
    for epoch in range(1, FORGED_KEY_COUNT + 1):
        wrap = os.urandom(36)
        seal = os.urandom(96) + blake3(wrap, derive_key_context="hoska v1 wraps hash").digest()
        core = b"\1" + topic + b"\0\1" + epoch.to_bytes(4, "big") + seal + b"\0\1" + dependency
        core += os.urandom(NONCE_LENGTH) + prefix_length(4, os.urandom(100))
        dependency = blake3(core, derive_key_context="hoska v1 event id").digest()
        lines.append(
            json.dumps(
                {"id": dependency.hex(), "envelope": base64.b64encode(core + wrap).decode()}
            ).encode()
        )
    return lines


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster()
    creator, witness, target = (
        cluster.create_device(name).start() for name in ("creator", "witness", "target")
    )
    remover = cluster.create_device("remover").start()
    target_id = target.get_user_id()
    group_id = creator.create_group("Logistics", [witness, target])
    send_saved(creator, group_id, "first")
    wait_until(
        lambda: get_texts(witness, group_id) and get_texts(target, group_id),
        "both have the first message",
    )
    creator.stop()
    creator.start(offline=True)

    # The group rotates twice while its creator is offline.
    witness.wait_until_saved(witness.send_batch(group_id, ["."] * 1200)[-1], 30)
    send_saved(witness, group_id, "rotated")
    wait_until(
        lambda: "rotated" in get_texts(target, group_id), "the target has the newest key", 20, 0.2
    )
    event_id = send_saved(target, group_id, "saved before the removal")
    target.stop()

    creator.add_members(group_id, [remover], role="admin")
    creator.stop()
    send_saved(creator.start(), group_id, "merged")
    wait_until(lambda: "merged" in get_texts(remover, group_id), "the remover has joined", 30, 0.2)
    time.sleep(5)

    # A device outside the group imports the events, and uploads them as a courier.
    cluster.create_device("outsider").start().import_lines(forge_export_lines(group_id))
    deadline = time.monotonic() + 15
    while remover.get_status()["held"] < FORGED_KEY_COUNT and time.monotonic() < deadline:
        time.sleep(0.2)
    time.sleep(2)
    require(
        remover.request_json("GET", "/v1/connectivity")["is_caught_up"],
        "the remover is not caught up",
    )
    print(f"the remover holds {remover.get_status()['held']} events")

    remover.remove_member(group_id, target_id)

    def has_cutoff() -> bool:
        changes = (
            change
            for entry in witness.get_feed()
            for change in (entry.get("membership") or {}).get("changes", [])
        )
        return any(change["action"] == "cutoff" for change in changes)

    wait_until(has_cutoff, "the witness has the cutoff", 40, 0.5)
    time.sleep(12)
    is_marked = witness.request_json("GET", f"/v1/groups/{group_id}/messages/{event_id}")[
        "after_removal"
    ]
    return (
        not is_marked,
        (
            "expected after_removal=False on a message that was saved before the removal; "
            f"got {is_marked}"
        ),
    )


run_scenario(run)
