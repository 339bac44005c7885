"""Once urgent messages have used the reserve, the user cannot leave, and therefore cannot delete
the conversation.
"""

import subprocess
import time

from support.client import Device, Environment
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    enter_namespaces,
    fill_disk,
    mount_tmpfs,
    request_status,
    run_scenario,
    unmount,
    wait_for_group,
    wait_until_all_saved,
)

GROUP_COUNT = 6


def send_until_refused(device: Device, group_id: str, text_length: int, max_count: int) -> None:
    body = {"text": "x" * text_length, "urgent": True}
    for _ in range(max_count):
        if request_status(device, "POST", f"/v1/groups/{group_id}/messages", body)[0] != 200:
            break
    time.sleep(0.3)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    admin, device = cluster.create_device("admin").start(), cluster.create_device("device")
    disk = environment.root / "disk"
    mount_tmpfs(disk, 32)
    try:
        subprocess.run(["cp", "-a", str(device.data_directory), str(disk / "store")], check=True)
        device.data_directory = disk / "store"
        (disk / "store.log").symlink_to(environment.root / "device.log")
        device.start()
        group_ids = [admin.create_group(str(index), [device]) for index in range(GROUP_COUNT)]
        for group_id in group_ids:
            wait_for_group([device], group_id)
        wait_until_all_saved(device)
        fill_disk(disk / "other-program")

        user_id, leave_statuses = device.get_user_id(), []
        for group_id in group_ids:
            # A leave can fit into the free space of existing pages, so each follows its own urgent
            # messages.
            for text_length in (2000, 20, 20):
                send_until_refused(device, group_id, text_length, 10 if IS_CONTROL else 5000)
            leave_statuses.append(
                request_status(device, "DELETE", f"/v1/groups/{group_id}/members/{user_id}")[0]
            )
        if 507 in leave_statuses:
            group_id = group_ids[leave_statuses.index(507)]
            status, body = request_status(device, "DELETE", f"/v1/groups/{group_id}?force=true")
            raise PromiseViolation(
                "expected: a full device can leave and delete; got: the leaves return "
                f"{leave_statuses}, and deleting "
                f"such a conversation returns {status} {body}"
            )
    finally:
        unmount(disk)


enter_namespaces()
run_scenario(run)
