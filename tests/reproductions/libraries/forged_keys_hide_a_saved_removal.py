#!/usr/bin/env python3
"""One dishonest relay must not hide a saved removal from a sender that reconnects. Requires
`blake3`.

With --control, the relay still strips the sender's wraps, but forges no key events.
"""

import time

from blake3 import blake3

from support.client import Environment, wait_until
from support.common import IS_CONTROL, run_scenario
from support.libraries import (
    MEMORY_LIMIT_PREFIX,
    forge_key_event,
    get_texts,
    send_saved,
    start_device,
    start_proxied_cluster,
    strip_wraps,
)

FORGED_KEY_COUNT = 0 if IS_CONTROL else 4200
SECRET_TEXT = "after the removal"


def forge_low_key_event(topic: bytes) -> bytes:
    """Return a forged key event whose ID starts with a zero byte."""
    prefix = forge_key_event(topic)[:-4]
    envelopes = (prefix + counter.to_bytes(4, "big") for counter in range(1 << 32))
    return next(
        it
        for it in envelopes
        if blake3(it, derive_key_context="hoska v1 event id").digest()[0] == 0
    )


def run(environment: Environment) -> tuple[bool, str]:
    cluster, proxy = start_proxied_cluster(environment)
    admin = start_device(cluster, "admin", has_proxied_edge=False)
    sender = start_device(cluster, "sender", has_proxied_edge=True)
    target, joiner = (
        cluster.create_device(name).start(offline=True) for name in ("target", "joiner")
    )
    target_id = target.get_user_id()
    group_id = admin.create_group("Logistics", [sender, target])
    send_saved(admin, group_id, "first")
    wait_until(lambda: get_texts(sender, group_id), "the sender has the first message")
    target.import_lines(admin.export_lines())

    topic = bytes.fromhex(group_id)
    forged_keys = [forge_low_key_event(topic) for _ in range(FORGED_KEY_COUNT)]
    for session in proxy.list_open_sessions():
        if topic in session.handles:
            session.deliver_envelopes(topic, forged_keys)
    wait_until(
        lambda: sender.get_status()["held"] >= FORGED_KEY_COUNT,
        "the sender holds the forged events",
        20,
    )
    proxy.rewrite_envelope = strip_wraps

    # The addition rotates, so the removal is sealed under a key whose wrap the relay strips.
    admin.add_members(group_id, [joiner])
    admin.remove_member(group_id, target_id)
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    admin.process.kill()
    time.sleep(4)
    print(
        "before the reconnection, the sender lists the target: "
        f"{target_id in sender.get_member_roles(group_id)}"
    )

    sender.stop()
    sender.start(command_prefix=MEMORY_LIMIT_PREFIX)
    started_at = time.monotonic()
    sender.wait_until_saved(sender.send_message(group_id, SECRET_TEXT), 30)
    delay_s = time.monotonic() - started_at
    time.sleep(10)
    print(
        "10 s after the send, the sender lists the target: "
        f"{target_id in sender.get_member_roles(group_id)}"
    )
    target.import_lines(sender.export_lines())
    time.sleep(1)
    is_readable = SECRET_TEXT in get_texts(target, group_id)
    return not is_readable, (
        f"expected the removed user to decrypt 0 messages; got {int(is_readable)}, saved "
        f"{delay_s:.1f} s after the reconnection"
    )


run_scenario(run)
