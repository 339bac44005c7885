#!/usr/bin/env python3
"""A revoked device that resets seals a message for a member whose removal was saved before the
reset.

With --control, the laptop is not revoked before the reset.
"""

from support.client import Cluster, HttpError, require, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    reset_devices,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_reset(cluster: Cluster) -> tuple[object, object]:
    admin, phone, removed = (
        create_user(cluster, name).start() for name in ("admin", "phone", "removed")
    )
    laptop = link_sibling(cluster, phone, "laptop")
    group_id = admin.create_group("group", [phone, removed])
    wait_for_membership([phone, laptop, removed], group_id)
    if not IS_CONTROL:
        phone.revoke_device(get_device_id(laptop))
        wait_for_membership([laptop], group_id, "device_revoked")
    send_saved(phone, group_id, "before the removal")
    wait_for_text([admin, removed], group_id, "before the removal")
    laptop.stop()
    removed.stop()

    admin.remove_member(group_id, removed.user_id)
    wait_for_uploads(admin, phone)
    phone.stop()

    # The admin and all relays stay connected.
    laptop.start()
    wait_until(
        lambda: laptop.request_json("GET", "/v1/connectivity")["is_caught_up"],
        "laptop is caught up",
    )
    reset_devices(laptop)

    def send_if_permitted() -> str | None:
        try:
            return laptop.send_message(group_id, "after the removal")
        except HttpError as error:
            require(error.status == 403, str(error))
            return None

    laptop.wait_until_saved(wait_until(send_if_permitted, "laptop accepts a send", 30, 0.2), 30)
    wait_for_text([admin], group_id, "after the removal", 30)

    removed.start()
    wait_for_membership([removed], group_id, "removed")
    is_readable = poll_until(lambda: "after the removal" in get_marks(removed, group_id), 8)
    return {"removed_member_reads_later_message": False}, {
        "removed_member_reads_later_message": is_readable
    }


run_scenario(run_reset)
