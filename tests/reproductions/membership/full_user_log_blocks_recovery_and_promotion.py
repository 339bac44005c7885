#!/usr/bin/env python3
"""With 256 entries in its log, a member cannot be promoted, has an invalid contact, and cannot
recover.

With --control, the log has 22 entries.
"""

from support.client import Cluster, HttpError, Json
from support.common import IS_CONTROL, get_group, get_membership
from support.membership import (
    create_user,
    grow_user_log,
    poll_until,
    recover_user,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_recovery(cluster: Cluster) -> tuple[object, object]:
    admin, phone = (
        create_user(cluster, "admin").start(),
        create_user(cluster, "phone").start(offline=True),
    )
    group_id = admin.create_group("group", [phone])
    # The phone is offline only to keep the set-up short.
    grow_user_log(cluster, phone, 10 if IS_CONTROL else 127)
    phone.link_device(cluster.create_device("laptop", link=True).start(offline=True))
    restart_device(phone)
    wait_for_membership([phone], group_id, timeout_s=60)
    phone.wait_until_saved(phone.send_message(group_id, "hello"), 60)
    wait_for_text([admin], group_id, "hello", 60)
    wait_for_uploads(phone, timeout_s=60)
    phone.stop()

    def is_accepted(method: str, path: str, body: Json) -> bool:
        try:
            admin.request_json(method, path, body)
            return True
        except HttpError as error:
            print(error.body.decode())
            return False

    contact = next(
        user["contact"]
        for user in get_group(admin, group_id)["members"]
        if user["user_id"] == phone.user_id
    )
    actual = {
        "is_contact_valid": is_accepted(
            "POST", "/v1/groups", {"name": "other", "contacts": [contact]}
        ),
        "is_promoted": is_accepted(
            "PUT", f"/v1/groups/{group_id}/members/{phone.user_id}/role", {"role": "admin"}
        ),
    }
    recovered = recover_user(cluster, phone, "recovered").start()
    actual["has_recovered"] = poll_until(
        lambda: get_membership(recovered, group_id) == "member", 30
    )
    return dict.fromkeys(actual, True), actual


run_scenario(run_recovery)
