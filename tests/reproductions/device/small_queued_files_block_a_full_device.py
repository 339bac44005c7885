"""Queued files of at most 64 KiB get no reserve, so a full device never sends an urgent message."""

import os
import subprocess
import time

from support.client import Environment
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    enter_namespaces,
    fill_disk,
    mount_tmpfs,
    run_scenario,
    send_file,
    unmount,
    wait_until_all_saved,
)

# Both variants queue about 6 MB.
FILE_COUNT, FILE_SIZE = (60, 100_000) if IS_CONTROL else (100, 60_000)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    device, disk = cluster.create_device("device"), environment.root / "disk"
    mount_tmpfs(disk, 64)
    try:
        subprocess.run(["cp", "-a", str(device.data_directory), str(disk / "store")], check=True)
        device.data_directory = disk / "store"
        (disk / "store.log").symlink_to(environment.root / "device.log")
        device.start()
        group_id = device.create_group("relief", [])
        wait_until_all_saved(device)
        device.stop()
        device.start(offline=True)
        for _ in range(FILE_COUNT):
            send_file(device, group_id, os.urandom(FILE_SIZE))
        fill_disk(disk / "other-program")
        operation_id = device.send_message(group_id, "evacuate", urgent=True)
        device.stop()
        fill_disk(disk / "other-program")
        device.start()
        deadline = time.monotonic() + 30
        while (operation := device.get_operation(operation_id))["state"] != "saved":
            if time.monotonic() > deadline:
                raise PromiseViolation(
                    "expected: a full device saves an urgent message within 10 s; got: state "
                    f"{operation['state']} with error {operation['error']} after 30 s"
                )
            time.sleep(0.2)
    finally:
        unmount(disk)


enter_namespaces()
run_scenario(run)
