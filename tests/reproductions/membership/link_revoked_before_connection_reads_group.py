#!/usr/bin/env python3
"""A device that is linked and revoked before any connection is still invited, and reads the control
history.

With --control, the device is never linked.
"""

from support.client import Cluster
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)


def run_link(cluster: Cluster) -> tuple[object, object]:
    admin, phone = (create_user(cluster, name).start() for name in ("admin", "phone"))
    group_id = admin.create_group("shelter addresses", [phone])
    wait_for_membership([phone], group_id)
    stranger = cluster.create_device("stranger", link=True).start()

    restart_device(phone, offline=True)
    if not IS_CONTROL:
        phone.revoke_device(phone.link_device(stranger))
    restart_device(phone)
    send_saved(phone, group_id, "connected")
    wait_for_uploads(phone)

    def list_visible_groups() -> dict[str, list[str]]:
        names = stranger.get_group_names()
        return {
            name: sorted(user["name"] for user in get_group(stranger, id)["members"])
            for id, name in names.items()
        }

    poll_until(list_visible_groups, 10)
    return {"visible_groups": {}}, {"visible_groups": list_visible_groups()}


run_scenario(run_link)
