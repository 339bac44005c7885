#!/usr/bin/env python3
"""C16: after one urgent reply to a long thread, a full device stops sending and receiving urgent
messages. Requires root.

With --control, the first urgent message is not a reply.
"""

import shutil
import time

from support.client import HttpError, require, wait_until
from support.history import Network, run_command, run_scenario

THREAD_LENGTH = 500
TEXT_LENGTH = 8000
URGENT_COUNT = 100
FETCH_S = 20
DEADLINE_S = 15


def create_device_on_own_disk(environment, network):
    directory = environment.allocate_path("recipient")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory)
    environment.allocate_path = lambda _: directory
    device = network.create_device("recipient")
    del environment.allocate_path
    return device


def run_thread(environment, is_control):
    network = Network(environment)
    sender = network.create_device("sender").start()
    recipient = create_device_on_own_disk(environment, network).start()
    group_id = sender.create_group("group", [recipient])
    wait_until(recipient.get_group_names, "the recipient has joined")
    recipient.stop()
    used_size = shutil.disk_usage(recipient.data_directory).used
    run_command("mount", "-o", f"remount,size={used_size}", recipient.data_directory)
    parent_id = None
    for _ in range(THREAD_LENGTH):
        operation_id = sender.send_message(group_id, "x" * TEXT_LENGTH, parent=parent_id)
        sender.wait_until_saved(operation_id)
        parent_id = sender.get_operation(operation_id)["event_id"]
    recipient.start()
    require(recipient.get_status()["is_storage_full"], "the device is not full")
    sender.send_message(group_id, "Reply", urgent=True, parent=None if is_control else parent_id)
    time.sleep(FETCH_S)

    for _ in range(URGENT_COUNT):
        sender.wait_until_saved(sender.send_message(group_id, "Evacuate " * 20, urgent=True))
    time.sleep(2)
    try:
        recipient.send_message(group_id, "Need help", urgent=True)
    except HttpError as error:
        require(error.status == 507, str(error))
    time.sleep(DEADLINE_S)
    print(f"status of the recipient: {recipient.get_status()}")
    return {"received_count": URGENT_COUNT, "is_sent": True}, {
        "received_count": sum("Evacuate" in text for text in recipient.get_texts(group_id)),
        "is_sent": "Need help" in sender.get_texts(group_id),
    }


run_scenario(run_thread)
