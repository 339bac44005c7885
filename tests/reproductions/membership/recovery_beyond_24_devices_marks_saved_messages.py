#!/usr/bin/env python3
"""A 25th device excludes a live one that nobody revoked, and all its saved messages are marked.

With --control, the user has 23 devices before the recovery.
"""

import time

from support.client import Cluster
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    recover_user,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)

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
    last_device = max(devices, key=get_device_id)
    for device in devices:
        device.stop()

    recovered = recover_user(cluster, first_device, "recovered").start()
    last_device.start()
    poll_until(lambda: get_membership(recovered, group_id) == "member", 20)
    time.sleep(8)
    marked = [text for text, is_marked in get_marks(admin, group_id).items() if is_marked]
    membership = get_membership(last_device, group_id)
    return {"marked": [], "membership": "member"}, {"marked": marked, "membership": membership}


run_scenario(run_recovery)
