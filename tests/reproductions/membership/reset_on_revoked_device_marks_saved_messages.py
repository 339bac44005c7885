#!/usr/bin/env python3
"""A connected reset on a revoked device marks saved messages and drops a member whose addition was
saved.

The other members are stopped for 14 s after the reset. With --control, the laptop is not revoked
first.
"""

import time

from support.client import Cluster, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    reset_devices,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_reset(cluster: Cluster) -> tuple[object, object]:
    phone, member, joiner = (
        create_user(cluster, name).start() for name in ("phone", "member", "joiner")
    )
    laptop = link_sibling(cluster, phone, "laptop")
    group_id = phone.create_group("group", [member])
    wait_for_membership([laptop, member], group_id)
    if not IS_CONTROL:
        phone.revoke_device(get_device_id(laptop))
        wait_for_membership([laptop], group_id, "device_revoked")
    laptop.stop()
    phone.add_members(group_id, [joiner])
    wait_for_membership([joiner], group_id)
    send_saved(phone, group_id, "from phone")
    send_saved(joiner, group_id, "from joiner")
    for text in ("from phone", "from joiner"):
        wait_for_text([member], group_id, text)
    wait_for_uploads(phone, member, joiner)
    for device in (phone, member, joiner):
        device.stop()

    laptop.start()
    wait_until(
        lambda: laptop.request_json("GET", "/v1/connectivity")["is_caught_up"],
        "laptop is caught up",
    )
    reset_devices(laptop)
    time.sleep(14)
    member.start()
    joiner.start()
    time.sleep(20)

    actual = {
        "marked": sorted(
            text for text, is_marked in get_marks(member, group_id).items() if is_marked
        ),
        "is_joiner_member": joiner.user_id in member.get_member_roles(group_id),
    }
    return {"marked": [], "is_joiner_member": True}, actual


run_scenario(run_reset)
