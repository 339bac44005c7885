#!/usr/bin/env python3
"""A removed creator returns for good if its stale device has a LAN peer when it revokes a sibling.

Alice's laptop and Dave share a LAN without an uplink. Alice steps down on her phone, and Bob
removes her. The laptop then revokes the phone, and connects. Dave never reaches a relay.

With --control, the laptop has no LAN peer and exports instead.
"""

import time

from support.client import Cluster, Device, allocate_port, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def restart_on_lan(device: Device, *arguments: str) -> None:
    device.stop()
    environment, directory = device.environment, device.data_directory
    command = [environment.binary, "device", "--data-dir", str(directory), "--offline", *arguments]
    device.process, api = environment.start_server(command, directory / "api.json")
    device.url, device.token = api["url"], api["token"]


def run_handover(cluster: Cluster) -> tuple[object, object]:
    laptop, bob, dave = (create_user(cluster, name).start() for name in ("alice", "bob", "dave"))
    phone = link_sibling(cluster, laptop, "phone")
    group_id = laptop.create_group("group", [dave])
    laptop.add_members(group_id, [bob], role="admin")
    wait_for_membership([bob, dave, phone], group_id)
    send_saved(bob, group_id, "first")
    wait_for_text([laptop, phone, dave], group_id, "first")
    wait_for_uploads(laptop)
    address = f"127.0.0.1:{allocate_port()}"
    restart_on_lan(laptop, "--lan-listen", address)
    restart_on_lan(dave, *([] if IS_CONTROL else ["--lan-peer", address]))

    path = f"/v1/groups/{group_id}/members/{laptop.user_id}/role"
    phone.request_json("PUT", path, {"role": "member"})
    wait_until(
        lambda: bob.get_member_roles(group_id)[laptop.user_id] == "member", "bob has the demotion"
    )
    bob.remove_member(group_id, laptop.user_id)
    send_saved(bob, group_id, "after the removal")
    time.sleep(3)

    laptop.revoke_device(get_device_id(phone))
    if IS_CONTROL:
        laptop.export_lines()
    time.sleep(5)
    dave.stop()
    restart_device(laptop)
    wait_for_uploads(laptop)
    time.sleep(15)
    send_saved(bob, group_id, "secret")
    has_secret = poll_until(lambda: "secret" in get_marks(laptop, group_id), 5)
    actual = {"role": bob.get_member_roles(group_id).get(laptop.user_id), "has_secret": has_secret}
    return {"role": None, "has_secret": False}, actual


run_scenario(run_handover)
