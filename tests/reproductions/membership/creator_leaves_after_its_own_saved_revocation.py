#!/usr/bin/env python3
"""A stolen phone and an admin make the creator leave, although its laptop has saved the revocation.

Alice's offline laptop revokes the phone and exports. It connects until `unsaved` is 0, while the
group has a key of the stale member Dave that it cannot open. 11 s later the offline phone demotes
Alice, and an admin removes her. A courier saves those exports, and the laptop connects again.

With --control, Dave's key is not uploaded.
"""

import time

from support.client import Cluster, require, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    save_export,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_handover(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "bob", "dave", "accomplice", "courier")
    phone, bob, dave, accomplice, courier = (create_user(cluster, name).start() for name in names)
    group_id = phone.create_group("group", [bob, dave])
    phone.add_members(group_id, [accomplice], role="admin")
    wait_for_membership([bob, dave, accomplice], group_id)
    restart_device(dave, offline=True)
    laptop = link_sibling(cluster, phone, "laptop")
    wait_for_membership([laptop], group_id)
    send_saved(laptop, group_id, "first")
    wait_for_text([bob, phone, accomplice], group_id, "first")
    for device in (laptop, phone, accomplice, bob):
        restart_device(device, offline=True)
    # The 501st message needs a new key, which has no wrap for the laptop.
    dave.send_batch(group_id, ["."] * 510)
    if not IS_CONTROL:
        save_export(courier, dave)

    laptop.revoke_device(get_device_id(phone))
    laptop.export_lines()
    wait_for_uploads(restart_device(laptop))
    time.sleep(2)
    laptop.stop()
    restart_device(bob)
    time.sleep(11)

    path = f"/v1/groups/{group_id}/members/{phone.user_id}/role"
    phone.request_json("PUT", path, {"role": "member"})
    accomplice.import_lines(phone.export_lines())
    wait_until(
        lambda: accomplice.get_member_roles(group_id)[phone.user_id] == "member",
        "the accomplice has the demotion",
    )
    accomplice.remove_member(group_id, phone.user_id)
    save_export(courier, phone)
    save_export(courier, accomplice)
    time.sleep(4)
    require(bob.get_member_roles(group_id).get(laptop.user_id) == "admin", "alice is no admin")
    laptop.start()
    poll_until(lambda: laptop.user_id not in bob.get_member_roles(group_id), 15)
    return {"alice": "admin"}, {"alice": bob.get_member_roles(group_id).get(laptop.user_id)}


run_scenario(run_handover)
