#!/usr/bin/env python3
"""C16: one urgent reply to a long thread makes a full device refuse a whole import. Requires root.

With --control, the second urgent message is not a reply.
"""

import shutil
import time

from support.client import HttpError, require
from support.history import Network, run_command, run_scenario

THREAD_LENGTH = 250
TEXT_LENGTH = 8000


def create_device_on_own_disk(environment, network):
    directory = environment.allocate_path("recipient")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory)
    environment.allocate_path = lambda _: directory
    device = network.create_device("recipient")
    del environment.allocate_path
    return device


def run_import(environment, is_control):
    network = Network(environment)
    sender, removed = (network.create_device(name).start() for name in ("sender", "removed"))
    recipient = create_device_on_own_disk(environment, network).start(offline=True)
    group_id, removed_id = sender.create_group("group", [recipient, removed]), removed.get_user_id()
    removed.stop()
    recipient.import_lines(sender.export_lines())
    require(removed_id in recipient.get_member_roles(group_id), "the member is missing")
    recipient.stop()
    used_size = shutil.disk_usage(recipient.data_directory).used
    run_command("mount", "-o", f"remount,size={used_size}", recipient.data_directory)
    recipient.start(offline=True)
    require(recipient.get_status()["is_storage_full"], "the device is not full")

    parent_id = None
    for _ in range(THREAD_LENGTH):
        operation_id = sender.send_message(group_id, "x" * TEXT_LENGTH, parent=parent_id)
        sender.wait_until_saved(operation_id)
        parent_id = sender.get_operation(operation_id)["event_id"]
    sender.send_message(group_id, "Evacuate", urgent=True)
    sender.wait_until_saved(
        sender.send_message(
            group_id, "Reply", urgent=True, parent=None if is_control else parent_id
        )
    )
    sender.remove_member(group_id, removed_id)
    lines = sender.export_lines()
    for _ in range(3):
        try:
            recipient.import_lines(lines)
        except HttpError as error:
            require(error.status == 507, str(error))
        time.sleep(1)
    texts = [it["text"] for it in recipient.request_json("GET", "/v1/urgent")["messages"]]
    return {"has_urgent_message": True, "has_removal": True}, {
        "has_urgent_message": "Evacuate" in texts,
        "has_removal": removed_id not in recipient.get_member_roles(group_id),
    }


run_scenario(run_import)
