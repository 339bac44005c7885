#!/usr/bin/env python3
"""While two of six relays are down, a removed member's later messages are shown as ordinary ones.

Requires root. The removed member writes on a device that has not learned of the removal, and a
courier uploads its export. With --control, one relay is down. With --full, two of three homes have
no space instead: two of four relays are full.
"""

import sys
import time

from support.client import wait_until
from support.history import Network, run_scenario

TEXT = "Evacuate the shelter now"
MARK_TIMEOUT_S = 60


def run_removal(environment, is_control):
    is_full = "--full" in sys.argv
    network = Network(environment, 4 if is_full else 6)
    admin, member, removed, courier = (
        network.create_device(name).start() for name in ("admin", "member", "removed", "courier")
    )
    group_id = admin.create_group("group", [member, removed])
    wait_until(
        lambda: all(group_id in device.get_group_names() for device in (member, removed)),
        "all have joined",
        30,
    )
    removed_user_id = removed.get_user_id()
    removed.stop()
    for relay in network.relays[: 1 if is_control else 2]:
        relay.restart(max_stored_bytes=1) if is_full else relay.process.kill()
    time.sleep(8)

    admin.remove_member(group_id, removed_user_id)
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved", 20)
    wait_until(
        lambda: removed_user_id not in member.get_member_roles(group_id), "the removal is applied"
    )
    time.sleep(20)
    removed.start(offline=True).send_message(group_id, TEXT, urgent=True)
    courier.import_lines(removed.export_lines())
    wait_until(lambda: TEXT in member.get_texts(group_id), "the member has the message", 40)

    def describe_message():
        message = member.get_messages(group_id)[0]
        return {name: message[name] for name in ("after_removal", "is_unread", "has_urgent_mark")}

    expected = {"after_removal": True, "is_unread": False, "has_urgent_mark": False}
    deadline = time.monotonic() + MARK_TIMEOUT_S
    while describe_message() != expected and time.monotonic() < deadline:
        time.sleep(0.5)
    got = describe_message()
    if got != expected:
        for relay in network.relays[:2]:
            relay.restart()
        time.sleep(45)
        print(f"45 s after both relays have returned: {describe_message()}")
    return expected, got


run_scenario(run_removal)
