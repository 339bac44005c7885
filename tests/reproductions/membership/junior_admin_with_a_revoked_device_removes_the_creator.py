#!/usr/bin/env python3
"""A junior admin with the creator's revoked phone makes the creator leave its own group.

Alice's offline laptop revokes her stolen phone, and a courier saves the export. 11 s later the
offline phone demotes Alice, and an accomplice who is already an admin removes her. Those
exports are saved too, and then the laptop connects.

With --reset, the laptop resets with the recovery key.
With --control, the accomplice removes nobody.
"""

import sys
import time

from support.client import Cluster, require, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    link_sibling,
    poll_until,
    reset_devices,
    restart_device,
    run_scenario,
    save_export,
    send_saved,
    wait_for_membership,
    wait_for_text,
)


def run_handover(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "bob", "accomplice", "courier")
    laptop, bob, accomplice, courier = (create_user(cluster, name).start() for name in names)
    phone = link_sibling(cluster, laptop, "phone")
    group_id = laptop.create_group("group", [bob])
    laptop.add_members(group_id, [accomplice], role="admin")
    wait_for_membership([bob, phone, accomplice], group_id)
    send_saved(bob, group_id, "first")
    wait_for_text([laptop, phone], group_id, "first")
    for device in (laptop, phone, accomplice):
        restart_device(device, offline=True)
    if "--reset" in sys.argv:
        reset_devices(laptop)
    else:
        laptop.revoke_device(get_device_id(phone))
    save_export(courier, laptop)
    time.sleep(11)

    path = f"/v1/groups/{group_id}/members/{phone.user_id}/role"
    phone.request_json("PUT", path, {"role": "member"})
    accomplice.import_lines(phone.export_lines())
    wait_until(
        lambda: accomplice.get_member_roles(group_id)[phone.user_id] == "member",
        "the accomplice has the demotion",
    )
    if not IS_CONTROL:
        accomplice.remove_member(group_id, phone.user_id)
    save_export(courier, phone)
    save_export(courier, accomplice)
    time.sleep(4)
    require(bob.get_member_roles(group_id).get(laptop.user_id) == "admin", "alice is no admin")
    restart_device(laptop)
    poll_until(lambda: laptop.user_id not in bob.get_member_roles(group_id), 15)
    return {"alice": "admin"}, {"alice": bob.get_member_roles(group_id).get(laptop.user_id)}


run_scenario(run_handover)
