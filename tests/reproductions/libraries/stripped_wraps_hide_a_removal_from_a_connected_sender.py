#!/usr/bin/env python3
"""An edge that strips wraps must not hide a saved removal from a connected sender.

With --control, the edge forwards the wraps.
"""

import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.libraries import (
    get_edge,
    get_texts,
    send_saved,
    start_device,
    start_proxied_cluster,
    strip_wraps,
)

WAIT_DURATION_S = 20
MAX_ATTEMPT_COUNT = 3
SECRET_TEXT = "after the removal"


def count_leaked_messages(environment: Environment) -> int:
    cluster, proxy = start_proxied_cluster(environment)
    admin = start_device(cluster, "admin", has_proxied_edge=False)
    sender = start_device(cluster, "sender", has_proxied_edge=True)
    target = cluster.create_device("target").start(offline=True)
    tablet = cluster.create_device("tablet", link=True).start(offline=True)
    target_id = target.get_user_id()
    group_id = admin.create_group("Logistics", [sender, target])
    send_saved(admin, group_id, "first")
    wait_until(lambda: get_texts(sender, group_id), "the sender has the first message")
    target.import_lines(admin.export_lines())
    time.sleep(5)
    require(get_edge(sender) == cluster.relays[0].id, "the sender's edge has changed")
    if not IS_CONTROL:
        proxy.rewrite_envelope = strip_wraps

    # A link rotates without a membership event, and the removal is sealed under the new key.
    admin.link_device(tablet)
    send_saved(admin, group_id, "second")
    admin.remove_member(group_id, target_id)
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    admin.process.kill()

    time.sleep(WAIT_DURATION_S)
    print(sender.request_json("GET", "/v1/connectivity"))
    operation_id = sender.send_message(group_id, SECRET_TEXT)
    time.sleep(5)
    is_saved = sender.get_operation(operation_id)["state"] == "saved"
    target.import_lines(sender.export_lines())
    time.sleep(1)
    return int(is_saved and SECRET_TEXT in get_texts(target, group_id))


def run(environment: Environment) -> tuple[bool, str]:
    # In about one attempt of four, the sender obtains the key anyway.
    leak_count = int(
        any(
            count_leaked_messages(environment)
            for _ in range(1 if IS_CONTROL else MAX_ATTEMPT_COUNT)
        )
    )
    return not leak_count, (
        f"expected the removed user to decrypt 0 messages sent {WAIT_DURATION_S} s after "
        f"its removal was saved; got {leak_count}"
    )


run_scenario(run)
