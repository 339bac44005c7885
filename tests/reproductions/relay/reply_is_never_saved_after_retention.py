#!/usr/bin/env python3
"""A joiner's reply must be saved and delivered although relays have deleted the top of its
thread.
"""

import time

from support.client import Device, Environment, require
from support.common import IS_CONTROL, run_scenario
from support.relay import RetentionClock, get_cluster_status, wait_for_texts, wait_until_ready

SAVE_TIMEOUT_S = 60


def send_and_save(device: Device, group_id: str, text: str, **fields: str) -> str:
    return device.wait_until_saved(device.send_message(group_id, text, **fields), 30)["event_id"]


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    clock = RetentionClock(cluster, has_retention=not IS_CONTROL)
    alice, carol, dave = (
        cluster.create_device(name).start() for name in ("alice", "carol", "dave")
    )
    group_id = alice.create_group("Logistics", [])
    first_id = send_and_save(alice, group_id, "first")
    second_id = send_and_save(alice, group_id, "second", parent=first_id)
    alice.add_members(group_id, [carol])
    third_id = send_and_save(alice, group_id, "third", parent=second_id)
    require(
        not wait_for_texts(carol, group_id, ["third"], 20), "carol does not show the third message"
    )
    # Any rotation ends the epoch of the third message.
    alice.add_members(group_id, [dave])
    send_and_save(alice, group_id, "fourth")
    require(
        not wait_for_texts(carol, group_id, ["fourth"], 20),
        "carol does not show the fourth message",
    )

    clock.advance_days(31)
    wait_until_ready(cluster)
    send_and_save(carol, group_id, "not a reply")
    deadline = time.monotonic() + 10
    operation_id = carol.send_message(group_id, "reply", parent=third_id)
    carol.send_message(group_id, "after the reply")
    # The homes deliver the reply before they can store it.
    while carol.get_operation(operation_id)["state"] != "saved" and time.monotonic() < deadline:
        time.sleep(0.1)
    operation = carol.get_operation(operation_id)
    missing_texts = wait_for_texts(alice, group_id, ["reply", "after the reply"], SAVE_TIMEOUT_S)
    print(get_cluster_status(cluster))
    return operation["state"] == "saved" and not missing_texts, (
        f"expected state=saved within 10 s and delivery to alice within {SAVE_TIMEOUT_S} s; "
        f"got state={operation['state']}, error={operation['error']!r}, "
        f"undelivered={sorted(missing_texts)}"
    )


run_scenario(run)
