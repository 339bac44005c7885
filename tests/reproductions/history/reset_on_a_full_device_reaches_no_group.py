#!/usr/bin/env python3
"""A reset on a full, recovered device reaches no group: the stolen phone reads on.
Requires root.

With --control, the disk has space.
"""

import shutil
import time

from support.client import require, wait_until
from support.history import Network, run_command, run_scenario

GROUP_COUNT = 12


def recover_on_own_disk(environment, network, recovery_key):
    directory = environment.allocate_path("recovered")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory)
    environment.allocate_path = lambda _: directory
    device = network.create_device("user", recovery_key=recovery_key)
    del environment.allocate_path
    return device


def run_reset(environment, is_control):
    network = Network(environment)
    admin, phone = (network.create_device(name).start() for name in ("admin", "user"))
    group_ids = [admin.create_group(f"group {index}", [phone]) for index in range(GROUP_COUNT)]
    wait_until(lambda: not admin.get_status()["unsaved"], "the groups are saved")
    wait_until(lambda: len(phone.get_group_names()) == GROUP_COUNT, "the phone has joined")
    phone.process.kill()
    recovered = recover_on_own_disk(environment, network, phone.recovery_key)
    recovered.start(offline=True).stop()
    if not is_control:
        used_size = shutil.disk_usage(recovered.data_directory).used
        run_command("mount", "-o", f"remount,size={used_size}", recovered.data_directory)
    recovered.start()
    require(is_control or recovered.get_status()["is_storage_full"], "the device is not full")
    recovered.request_json("POST", "/v1/devices/reset", {"recovery_key": phone.recovery_key})
    time.sleep(20)
    unsaved_count = recovered.get_status()["unsaved"]
    admin.wait_until_saved(admin.send_message(group_ids[0], "after the reset"))
    phone.start()
    time.sleep(8)
    print(f"unsaved: {unsaved_count}; phone is revoked: {phone.get_identity()['is_revoked']}")
    return [], phone.get_texts(group_ids[0])


run_scenario(run_reset)
