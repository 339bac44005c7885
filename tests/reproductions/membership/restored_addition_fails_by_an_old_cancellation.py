#!/usr/bin/env python3
"""An addition that is made after a restore fails by a cancellation from before the restore.

With --control, the original has queued and cancelled nothing.
"""

import subprocess
import time

from support.client import Cluster, Device, require
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_uploads,
)


def run_command(device: Device, *arguments: str, standard_input: str = "") -> None:
    command = [device.environment.binary, *arguments, "--data-dir", str(device.data_directory)]
    result = subprocess.run(command, input=standard_input, capture_output=True, text=True)
    require(result.returncode == 0, f"{arguments} failed: {result.stderr}")


def run_addition(cluster: Cluster) -> tuple[object, object]:
    admin, first, second = (
        create_user(cluster, name).start() for name in ("admin", "first", "second")
    )
    backup = str(cluster.environment.allocate_path("backup"))
    group_id = admin.create_group("group", [])
    wait_for_uploads(admin)
    run_command(admin, "backup", backup)
    if not IS_CONTROL:
        restart_device(admin, offline=True).add_members(group_id, [first])
        admin.remove_member(group_id, first.user_id)
        restart_device(admin)
        time.sleep(3)
    admin.stop()

    restored = Device(cluster.environment, "restored")
    run_command(restored, "restore", backup, standard_input=admin.recovery_key + "\n")
    restored.start(offline=True).add_members(group_id, [first, second])
    restart_device(restored)
    poll_until(lambda: len(restored.get_member_roles(group_id)) == 3, 10)
    group = get_group(restored, group_id)
    errors = [change["error"] for change in group["queued_changes"]]
    actual = {"member_count": len(group["members"]), "errors": errors}
    return {"member_count": 3, "errors": []}, actual


run_scenario(run_addition)
