#!/usr/bin/env python3
"""A restored backup repeats an old `remove-everywhere` in groups that the user has joined since.

With --control, the backup is made after the device has connected.
"""

import subprocess
import time

from support.client import Cluster, Device, require
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    poll_until,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def run_command(device: Device, *arguments: str, standard_input: str = "") -> None:
    command = [device.environment.binary, *arguments, "--data-dir", str(device.data_directory)]
    result = subprocess.run(command, input=standard_input, capture_output=True, text=True)
    require(result.returncode == 0, f"{arguments} failed: {result.stderr}")


def run_restore(cluster: Cluster) -> tuple[object, object]:
    admin, member = (create_user(cluster, name).start() for name in ("admin", "member"))
    backup = str(cluster.environment.allocate_path("backup"))
    first_id = admin.create_group("first", [member])
    wait_for_membership([member], first_id)
    wait_for_uploads(admin)
    admin.stop()
    run_command(admin, "group", "remove-everywhere", member.user_id)
    if not IS_CONTROL:
        run_command(admin, "backup", backup)
    admin.start()
    wait_for_membership([member], first_id, "removed")
    time.sleep(3)
    if IS_CONTROL:
        run_command(admin, "backup", backup)

    later_id = admin.create_group("later", [member])
    wait_for_membership([member], later_id)
    wait_for_uploads(admin)
    admin.stop()
    restored = Device(cluster.environment, "restored")
    run_command(restored, "restore", backup, standard_input=admin.recovery_key + "\n")
    wait_for_membership([restored.start()], later_id)
    poll_until(lambda: get_membership(member, later_id) != "member", 8)
    return {"membership": "member"}, {"membership": get_membership(member, later_id)}


run_scenario(run_restore)
