#!/usr/bin/env python3
"""A user who is added around a kill of all relays gets every message whose key follows its grant.

Each group gets one addition, at a random time from just before the kill until just after the
restart, while its admin and another member keep sending. `--seed N` selects the times.
"""

from __future__ import annotations

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from support.client import Cluster, Device, Json
from support.common import get_group, get_membership
from support.membership import (
    create_user,
    link_sibling,
    poll_until,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)

GROUP_COUNT = 8
KILL_TIME_S = 1.0
SEED = int(sys.argv[sys.argv.index("--seed") + 1]) if "--seed" in sys.argv else 1


@dataclass
class Addition:
    admin: Device
    member: Device
    group_id: str
    is_queued: bool = False
    return_time: float = float("inf")
    sends: list[tuple[Device, str, float]] = field(default_factory=list)
    """The sender, the operation ID and the start time of each call."""


def sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - time.monotonic()))


def send_messages(addition: Addition, end_time: float, generator: random.Random) -> None:
    while (start_time := time.monotonic()) < end_time:
        sender = generator.choice([addition.admin, addition.member])
        addition.sends.append((sender, sender.send_message(addition.group_id, "text"), start_time))
        time.sleep(generator.uniform(0, 0.4))


def add_joiner(addition: Addition, joiner: Device, start_time: float) -> None:
    sleep_until(start_time)
    addition.admin.add_members(addition.group_id, [joiner])
    addition.return_time = time.monotonic()
    addition.is_queued = bool(get_group(addition.admin, addition.group_id)["queued_changes"])


def collect_entitled_ids(feed: list[Json], group_id: str, user_id: str) -> set[str]:
    """Return the messages whose key has a grant of `user_id` in its past."""
    control_ids: set[str] = set()
    message_ids: set[str] = set()
    for entry in feed:
        if entry["group_id"] != group_id or entry["change"] != "applied":
            continue
        changes = (entry.get("membership") or {}).get("changes", [])
        is_grant = any(change.get("user_id") == user_id for change in changes)
        if is_grant or control_ids.intersection(entry["dependencies"]):
            (message_ids if entry["kind"] == "message" else control_ids).add(entry["event_id"])
    return message_ids


def collect_message_ids(device: Device, group_id: str) -> set[str]:
    messages = device.get_messages(group_id) if get_membership(device, group_id) else []
    return {message["event_id"] for message in messages}


def run_additions(cluster: Cluster) -> tuple[object, object]:
    generator = random.Random(SEED)
    joiner = create_user(cluster, "joiner").start()
    joiner_devices = [joiner, link_sibling(cluster, joiner, "laptop")]
    additions = []
    for index in range(GROUP_COUNT):
        admin, member = (create_user(cluster, f"{it}{index}").start() for it in ("admin", "member"))
        additions.append(Addition(admin, member, admin.create_group("group", [member])))
        wait_for_membership([member], additions[-1].group_id)
        wait_for_uploads(admin)

    kill_time = time.monotonic() + KILL_TIME_S
    restart_time = kill_time + generator.uniform(1, 12)
    with ThreadPoolExecutor(2 * GROUP_COUNT) as executor:
        futures = []
        for addition in additions:
            near_times = [it + generator.uniform(-0.1, 0.3) for it in (kill_time, restart_time)]
            start_time = generator.choice([*near_times, generator.uniform(kill_time, restart_time)])
            sender_generator = random.Random(generator.random())
            futures.append(executor.submit(add_joiner, addition, joiner, start_time))
            futures.append(
                executor.submit(send_messages, addition, restart_time + 6, sender_generator)
            )
        sleep_until(kill_time)
        for relay in cluster.relays:
            relay.process.kill()
        sleep_until(restart_time)
        for relay in cluster.relays:
            relay.restart()
        for future in futures:
            future.result()

    missing_counts = []
    for addition in additions:
        admin, group_id = addition.admin, addition.group_id
        wait_for_uploads(admin, addition.member, timeout_s=60)
        start_times = {
            sender.wait_until_saved(operation_id, 60)["event_id"]: start_time
            for sender, operation_id, start_time in addition.sends
        }
        poll_until(lambda: start_times.keys() <= collect_message_ids(admin, group_id), 20)
        admin.wait_until_saved(admin.send_message(group_id, "last"), 60)
        entitled_ids = collect_entitled_ids(admin.get_feed(), group_id, joiner.user_id)

        def count_missing() -> int:
            return sum(
                len(entitled_ids - collect_message_ids(it, group_id)) for it in joiner_devices
            )

        poll_until(lambda: count_missing() == 0, 20)
        missing_counts.append(count_missing() if entitled_ids else "no grant")
        later_ids = {id for id, time_s in start_times.items() if time_s > addition.return_time}
        print(
            f"queued: {addition.is_queued}; entitled: {len(entitled_ids)}; "
            f"sent after the call and sealed before the grant: {len(later_ids - entitled_ids)}"
        )
    return [0] * GROUP_COUNT, missing_counts


run_scenario(run_additions, relay_count=5)
