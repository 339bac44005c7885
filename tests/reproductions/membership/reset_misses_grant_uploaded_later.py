#!/usr/bin/env python3
"""A reset never reaches a group whose admin looked the user up before it and uploaded the grant
after it.

With --control, the admin restarts and uploads before the recovery.
"""

import time

from support.client import Cluster
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    enter_network_namespace,
    get_marks,
    interrupt_addition,
    poll_until,
    recover_user,
    reset_devices,
    run_scenario,
    send_saved,
    wait_for_uploads,
)


def run_reset(cluster: Cluster) -> tuple[object, object]:
    admin, phone = (create_user(cluster, name).start() for name in ("admin", "phone"))
    group_id = interrupt_addition(admin, phone)
    phone.stop()
    if IS_CONTROL:
        wait_for_uploads(admin.start(), timeout_s=30)

    recovered = recover_user(cluster, phone, "recovered").start()
    wait_for_uploads(recovered)
    time.sleep(2)
    reset_devices(recovered)
    wait_for_uploads(recovered)
    time.sleep(3)
    if not IS_CONTROL:
        wait_for_uploads(admin.start(), timeout_s=30)

    has_joined = poll_until(lambda: get_membership(recovered, group_id) == "member", 25)
    send_saved(admin, group_id, "after the reset")
    phone.start()

    def is_readable() -> bool:
        return get_membership(phone, group_id) is not None and "after the reset" in get_marks(
            phone, group_id
        )

    actual = {
        "new_device_has_joined": has_joined,
        "excluded_phone_reads": poll_until(is_readable, 10),
    }
    return {"new_device_has_joined": True, "excluded_phone_reads": False}, actual


enter_network_namespace()
run_scenario(run_reset)
