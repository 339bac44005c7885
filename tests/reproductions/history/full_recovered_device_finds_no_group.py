#!/usr/bin/env python3
"""A recovered device whose disk is full finds no group, so gets no urgent message. Requires root.

With --control, the disk fills after the device has joined.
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


def count_joined_groups(device):
    return sum(group["is_member"] for group in device.request_json("GET", "/v1/groups")["groups"])


def run_recovery(environment, is_control):
    network = Network(environment)
    admin, phone = (network.create_device(name).start() for name in ("admin", "user"))
    group_ids = [admin.create_group(f"group {index}", [phone]) for index in range(GROUP_COUNT)]
    wait_until(lambda: not admin.get_status()["unsaved"], "the groups are saved")
    phone.process.kill()
    recovered = recover_on_own_disk(environment, network, phone.recovery_key)
    recovered.start(offline=not is_control)
    if is_control:
        wait_until(lambda: count_joined_groups(recovered) == GROUP_COUNT, "it has joined", 20)
    recovered.stop()
    used_size = shutil.disk_usage(recovered.data_directory).used
    run_command("mount", "-o", f"remount,size={used_size}", recovered.data_directory)
    recovered.start()
    require(recovered.get_status()["is_storage_full"], "the device is not full")
    time.sleep(10)
    admin.wait_until_saved(admin.send_message(group_ids[0], "urgent message", urgent=True))
    time.sleep(15)
    urgent_count = recovered.request_json("GET", "/v1/urgent")["count"]
    return (
        {"groups": GROUP_COUNT, "urgent": 1},
        {"groups": count_joined_groups(recovered), "urgent": urgent_count},
    )


run_scenario(run_recovery)
