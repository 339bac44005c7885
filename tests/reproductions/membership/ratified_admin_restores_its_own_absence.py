"""An admin whom a removed admin has added gives itself the messages from before its addition."""

import time
from contextlib import suppress

from support.client import Cluster, Device, HttpError, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)


def upload_export(forwarder: Device, device: Device) -> None:
    forwarder.import_lines(device.export_lines())
    time.sleep(1)
    wait_until(lambda: not forwarder.get_status()["unsaved_imports"], "the import is saved", 30)


def reproduce(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "admin", "member", "joiner", "forwarder")
    alice, admin, member, joiner, forwarder = (create_user(cluster, name).start() for name in names)
    group_id = alice.create_group("group", [member])
    alice.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin, member], group_id)
    wait_for_uploads(alice)
    restart_device(alice, offline=True)
    restart_device(admin, offline=True)
    alice.remove_member(group_id, admin.user_id)
    upload_export(forwarder, alice)
    wait_until(lambda: admin.user_id not in member.get_member_roles(group_id), "admin is removed")
    send_saved(member, group_id, "secret")

    admin.add_members(group_id, [joiner], role="member" if IS_CONTROL else "admin")
    upload_export(forwarder, admin)
    restart_device(alice)
    wait_for_membership([joiner], group_id)
    wait_for_uploads(alice)
    time.sleep(2)
    with suppress(HttpError):
        joiner.request_json("POST", f"/v1/groups/{group_id}/restore", {})
    return False, poll_until(lambda: "secret" in get_marks(joiner, group_id), 10)


run_scenario(reproduce)
