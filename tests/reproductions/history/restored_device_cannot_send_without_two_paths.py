#!/usr/bin/env python3
"""A device restored from a backup with a draft seals nothing in that group while only one relay is
reachable.

Requires root. With --control, the backup has no draft.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario


def run_restore(environment, is_control):
    network = Network(environment)
    recipient, sender, joiner = (
        network.create_device(name).start() for name in ("recipient", "sender", "joiner")
    )
    group_id = recipient.create_group("group", [sender])
    wait_until(lambda: group_id in sender.get_group_names(), "the sender has joined")
    sender.stop()
    sender.start(offline=True)
    if not is_control:
        sender.send_message(group_id, "draft")
    backup_directory = environment.allocate_path("backup")
    sender.request_json("POST", "/v1/backup", {"directory": str(backup_directory)})
    sender.process.kill()
    recipient.add_members(group_id, [joiner])
    wait_until(lambda: group_id in joiner.get_group_names(), "the joiner has joined")
    time.sleep(1)
    for relay in network.relays[:2]:
        relay.process.kill()
    time.sleep(5)

    sender.restore_backup(backup_directory, sender.recovery_key)
    sender.start()
    wait_until(
        lambda: len(sender.get_member_roles(group_id)) == 3, "the restored device has caught up", 20
    )
    operation_id = sender.send_message(group_id, "urgent message", urgent=True)
    deadline = time.monotonic() + 30
    while "urgent message" not in recipient.get_texts(group_id) and time.monotonic() < deadline:
        time.sleep(0.2)
    operation = sender.get_operation(operation_id)
    is_delivered = "urgent message" in recipient.get_texts(group_id)
    return (
        "delivered",
        "delivered"
        if is_delivered
        else f"{operation['state']} after 30 s, error={operation['error']}",
    )


run_scenario(run_restore)
