#!/usr/bin/env python3
"""A recovered device's accepted revocation is discarded if the merged log would exceed 256 entries.

With --control, the lost phone's log has 21 entries instead of 255.
"""

import time

from support.client import Cluster
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    grow_user_log,
    poll_until,
    recover_user,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_revocation(cluster: Cluster) -> tuple[object, object]:
    admin, phone = (
        create_user(cluster, "admin").start(),
        create_user(cluster, "phone").start(offline=True),
    )
    contact, phone_id = phone.get_identity()["contact"], get_device_id(phone)
    group_id = admin.create_group("group", [phone])
    # The phone is offline only to keep the set-up short.
    grow_user_log(cluster, phone, 10 if IS_CONTROL else 127)
    restart_device(phone)
    wait_for_membership([phone], group_id, timeout_s=60)
    phone.wait_until_saved(phone.send_message(group_id, "hello"), 60)
    wait_for_text([admin], group_id, "hello", 60)
    wait_for_uploads(phone, timeout_s=60)
    phone.stop()

    recovered = recover_user(cluster, phone, "recovered", "--previous-contact", contact).start(
        offline=True
    )
    recovered.revoke_device(phone_id)
    restart_device(recovered)
    poll_until(lambda: get_membership(recovered, group_id) is not None, 20)
    wait_for_uploads(recovered, timeout_s=30)
    time.sleep(10)

    send_saved(admin, group_id, "after the revocation")
    phone.start()
    is_readable = poll_until(lambda: "after the revocation" in get_marks(phone, group_id), 10)
    return {"revoked_device_reads": False}, {"revoked_device_reads": is_readable}


run_scenario(run_revocation)
