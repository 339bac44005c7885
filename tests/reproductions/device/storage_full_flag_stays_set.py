"""After a refused import, is_storage_full stays true although the disk has space again."""

import subprocess
import time

from support.client import Environment, HttpError, require
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    enter_namespaces,
    fill_disk,
    mount_tmpfs,
    run_scenario,
    unmount,
    wait_until_all_saved,
)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    exporter = cluster.create_device("exporter").start(offline=True)
    exporter.send_batch(exporter.create_group("carried", []), ["x" * 1000] * 500)
    lines = exporter.export_lines()
    device, disk = cluster.create_device("device"), environment.root / "disk"
    mount_tmpfs(disk, 64)
    try:
        subprocess.run(["cp", "-a", str(device.data_directory), str(disk / "store")], check=True)
        device.data_directory = disk / "store"
        group_id = device.start().create_group("own", [])
        wait_until_all_saved(device)
        fill_disk(disk / "other-program")
        require(device.get_status()["is_storage_full"], "the device is not full")
        if not IS_CONTROL:
            try:
                device.import_lines(lines)
            except HttpError as error:
                require(error.status == 507, str(error))
        (disk / "other-program").unlink()
        device.wait_until_saved(device.send_message(group_id, "an ordinary message"))
        deadline = time.monotonic() + 20
        while device.get_status()["is_storage_full"]:
            if time.monotonic() > deadline:
                raise PromiseViolation(
                    "expected: is_storage_full is false with 59 MiB free, after an "
                    "ordinary send was saved; "
                    "got: still true after 20 s"
                )
            time.sleep(0.2)
    finally:
        unmount(disk)


enter_namespaces()
run_scenario(run)
