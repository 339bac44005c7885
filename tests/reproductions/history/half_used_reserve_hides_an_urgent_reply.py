"""C16: a full device that has used half of its reserve shows no urgent reply to an 8 KB message.

Requires root. With --control, the last urgent message is not a reply.
"""

import shutil
import time

from support.client import require, wait_until
from support.history import Network, run_command, run_scenario

URGENT_COUNT = 230
TEXT_LENGTH = 8000
DEADLINE_S = 15


def create_device_on_own_disk(environment, network):
    directory = environment.allocate_path("recipient")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory)
    environment.allocate_path = lambda _: directory
    device = network.create_device("recipient")
    del environment.allocate_path
    return device


def run_reply(environment, is_control):
    network = Network(environment)
    sender = network.create_device("sender").start()
    recipient = create_device_on_own_disk(environment, network).start()
    group_id = sender.create_group("group", [recipient])
    wait_until(recipient.get_group_names, "the recipient has joined")
    recipient.stop()
    used_size = shutil.disk_usage(recipient.data_directory).used
    run_command("mount", "-o", f"remount,size={used_size}", recipient.data_directory)
    recipient.start()
    require(recipient.get_status()["is_storage_full"], "the device is not full")
    for _ in range(URGENT_COUNT):
        sender.wait_until_saved(sender.send_message(group_id, "x" * TEXT_LENGTH, urgent=True))
    wait_until(
        lambda: len(recipient.get_texts(group_id)) == URGENT_COUNT,
        "the urgent messages are shown",
        30,
        0.5,
    )

    parent_id = sender.wait_until_saved(sender.send_message(group_id, "y" * TEXT_LENGTH))[
        "event_id"
    ]
    sender.send_message(group_id, "Evacuate", urgent=True, parent=None if is_control else parent_id)
    time.sleep(DEADLINE_S)
    print(f"status of the recipient: {recipient.get_status()}")
    return {"is_shown": True}, {"is_shown": "Evacuate" in recipient.get_texts(group_id)}


run_scenario(run_reply)
