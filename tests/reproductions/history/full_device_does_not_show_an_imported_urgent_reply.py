#!/usr/bin/env python3
"""A full device refuses the parent of an imported urgent reply, which stays held. Requires root.

With --control, the urgent message is not a reply.
"""

import shutil
import time

from support.client import HttpError, require
from support.history import Network, run_command, run_scenario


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
    sender = network.create_device("sender").start(offline=True)
    recipient = create_device_on_own_disk(environment, network).start(offline=True)
    group_id = sender.create_group("group", [recipient])
    recipient.import_lines(sender.export_lines())
    recipient.stop()
    used_size = shutil.disk_usage(recipient.data_directory).used
    run_command("mount", "-o", f"remount,size={used_size}", recipient.data_directory)
    recipient.start(offline=True)
    require(recipient.get_status()["is_storage_full"], "the device is not full")

    sender.send_batch(group_id, ["ordinary message " * 12] * 300)
    sender.export_lines()  # Seals the drafts, which gives them event IDs.
    parent_id = None if is_control else sender.get_messages(group_id)[-1]["event_id"]
    sender.send_message(group_id, "urgent message", urgent=True, parent=parent_id)
    try:
        recipient.import_lines(sender.export_lines())
    except HttpError as error:
        require(error.status == 507, str(error))
    time.sleep(3)
    messages = recipient.request_json("GET", "/v1/urgent")["messages"]
    return ["urgent message"], [message["text"] for message in messages]


run_scenario(run_import)
