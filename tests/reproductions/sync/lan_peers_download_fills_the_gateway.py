"""Files that a LAN peer opens fill the connected member's disk, which then refuses messages.

The laptop has 12 MiB free and opens no file. Its LAN peer opens three files of 12 MiB. The laptop's
user deletes the group's files once it is full. `--control` opens no file.
"""

import json
import os
import shutil
import subprocess
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_device, start_routed_cluster

LAN_ADDRESS = "127.0.0.1:7450"
FILE_SIZE = FREE_SIZE = 12 << 20
FILE_COUNT, MESSAGE_COUNT = 3, 3000


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    sender, phone = (cluster.create_device(name).start() for name in ("sender", "phone"))
    directory = environment.allocate_path("laptop")
    directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory], check=True
    )
    environment.allocate_path = lambda _: directory
    laptop = cluster.create_device("laptop")
    del environment.allocate_path
    start_device(laptop, "--lan-listen", LAN_ADDRESS)
    group_id = sender.create_group("maps", [laptop, phone])
    other_group_id = sender.create_group("water", [laptop])
    wait_until(phone.get_group_names, "the phone has joined")
    phone.stop()
    start_device(phone, "--offline", "--lan-peer", LAN_ADDRESS)
    path = f"/v1/groups/{group_id}"
    for _ in range(FILE_COUNT):
        upload_path = f"{path}/files?name=map.bin&keep_metadata=true"
        with sender.open_response("POST", upload_path, os.urandom(FILE_SIZE)) as response:
            sender.wait_until_saved(json.loads(response.read())["operation_id"], 30)
    wait_until(lambda: len(list_texts(phone, group_id)) == FILE_COUNT, "the phone has all messages")
    size = shutil.disk_usage(directory).used + FREE_SIZE
    subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)

    for message in [] if is_control else phone.get_messages(group_id):
        with phone.open_response("GET", f"{path}/messages/{message['event_id']}/attachment"):
            pass
    time.sleep(12)
    was_full = laptop.get_status()["is_storage_full"]
    freed_size = laptop.request_json("DELETE", f"{path}/files")["freed_size"]
    time.sleep(20)
    sender.send_batch(other_group_id, ["x" * 200] * MESSAGE_COUNT)
    measure_wait(lambda: len(list_texts(laptop, other_group_id)) == MESSAGE_COUNT, 20, 1)
    count = len(list_texts(laptop, other_group_id))
    return count == MESSAGE_COUNT, (
        f"expected {MESSAGE_COUNT} messages on the laptop, got {count}; is_storage_full was "
        f"{was_full}, and is {laptop.get_status()['is_storage_full']} after a deletion of "
        f"{freed_size} bytes"
    )


run_scenario(run_test)
