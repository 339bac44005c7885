#!/usr/bin/env python3
"""C16, C7: a device whose disk fills during a download fetches and discards the same chunks without
end. Requires root.

With --control, the disk does not fill.
"""

import json
import os
import shutil
import time
from contextlib import suppress

from support.client import ContractError, require, wait_until
from support.history import Network, run_command, run_scenario

FILE_SIZE = 8 << 20
FREE_SIZE = 300_000
WARM_UP_S = 25
OBSERVATION_S = 30


def create_device_on_own_disk(environment, network):
    directory = environment.allocate_path("recipient")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory)
    environment.allocate_path = lambda _: directory
    device = network.create_device("recipient")
    del environment.allocate_path
    return device


def run_download(environment, is_control):
    network = Network(environment)
    sender = network.create_device("sender").start()
    recipient = create_device_on_own_disk(environment, network).start()
    group_id = sender.create_group("group", [recipient])
    path = f"/v1/groups/{group_id}/files?name=map.bin&keep_metadata=true"
    with sender.open_response("POST", path, os.urandom(FILE_SIZE)) as response:
        operation_id = json.loads(response.read())["operation_id"]
    sender.wait_until_saved(operation_id, 30)
    event_id = sender.get_operation(operation_id)["event_id"]
    wait_until(lambda: recipient.get_texts(group_id), "the recipient has the message")

    def try_shrink():
        with suppress(ContractError):
            size = shutil.disk_usage(recipient.data_directory).used + FREE_SIZE
            run_command("mount", "-o", f"remount,size={size}", recipient.data_directory)
            return True

    def get_received_bytes():
        return recipient.request_json("GET", "/v1/connectivity")["received_bytes"]

    recipient.host.set_rate(1000)
    with recipient.open_response("GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"):
        time.sleep(1)
    if not is_control:
        wait_until(try_shrink, "the disk has shrunk")
    recipient.host.set_rate(20_000)
    time.sleep(WARM_UP_S)
    require(is_control or recipient.get_status()["is_storage_full"], "the device is not full")
    first_count = get_received_bytes()
    time.sleep(OBSERVATION_S)
    byte_count = get_received_bytes() - first_count
    print(f"received {first_count} bytes, and {byte_count} more in the next {OBSERVATION_S} s")
    return {"repeats_download": False}, {"repeats_download": byte_count > FILE_SIZE // 8}


run_scenario(run_download)
