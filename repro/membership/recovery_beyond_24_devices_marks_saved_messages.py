#!/usr/bin/env python3
"""A 25th device excludes a live one that nobody revoked, and all its saved messages are marked.

With --control, the user has 23 devices before the recovery.
"""

import time

from support import (
    IS_CONTROL,
    create_user,
    get_device_id,
    get_marks,
    get_membership,
    link_sibling,
    poll_until,
    recover_user,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)

from client import Cluster

DEVICE_COUNT = 23 if IS_CONTROL else 24


def run_recovery(cluster: Cluster) -> tuple[object, object]:
    admin, first_device = (create_user(cluster, name).start() for name in ("admin", "device-0"))
    group_id = admin.create_group("group", [first_device])
    wait_for_membership([first_device], group_id)
    devices = [first_device] + [
        link_sibling(cluster, first_device, f"device-{index}") for index in range(1, DEVICE_COUNT)
    ]
    wait_for_membership(devices, group_id, timeout_s=30)
    for device in devices:
        send_saved(device, group_id, device.name)
    wait_for_uploads(*devices)
    highest_id = max(get_device_id(device) for device in devices)
    for device in devices:
        device.stop()

    # In 1 of 25 attempts the new device has the highest ID, and is itself the one that is excluded.
    for attempt in range(10):
        recovered = recover_user(cluster, first_device, f"recovered-{attempt}").start(offline=True)
        if get_device_id(recovered) < highest_id:
            break
        recovered.stop()
    restart_device(recovered)
    poll_until(lambda: get_membership(recovered, group_id) == "member", 20)
    time.sleep(8)
    marked = [text for text, is_marked in get_marks(admin, group_id).items() if is_marked]
    return {"marked": []}, {"marked": marked}


run_scenario(run_recovery)
