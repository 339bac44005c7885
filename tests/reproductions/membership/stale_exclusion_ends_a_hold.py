"""A merge switches a group from `hold` to `allow`, although no current admin has chosen that."""

import time

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def set_sealing(device: Device, group_id: str, value: str) -> None:
    path = f"/v1/groups/{group_id}/unsynced-sealing"
    device.request_json("PUT", path, {"unsynced_sealing": value})


def get_sealing(device: Device, group_id: str) -> str:
    return str(get_group(device, group_id)["unsynced_sealing"])


def revoke_setting_author(cluster: Cluster) -> bool:
    """Return whether a removed member reads a draft that was held."""
    names = ("alice", "sender", "target")
    laptop, sender, target = (create_user(cluster, name).start() for name in names)
    phone = link_sibling(cluster, laptop, "phone")
    group_id = laptop.create_group("group", [sender, target])
    wait_for_membership([phone, sender, target], group_id)
    wait_for_uploads(laptop)
    restart_device(laptop, offline=True)
    set_sealing(phone, group_id, "hold")
    wait_until(lambda: get_sealing(sender, group_id) == "hold", "sender has the setting")
    restart_device(sender, offline=True)
    restart_device(target, offline=True)
    phone.remove_member(group_id, target.user_id)
    wait_for_uploads(phone)
    sender.send_message(group_id, "secret")
    if not IS_CONTROL:
        laptop.revoke_device(get_device_id(phone))
    sender.import_lines(laptop.export_lines())
    target.import_lines(sender.export_lines())
    return poll_until(lambda: "secret" in get_marks(target, group_id), 2)


def ratify_backdated_release(cluster: Cluster) -> str:
    """Return the setting after a removed admin's `allow` has met its remover."""
    alice, admin, member = (
        create_user(cluster, name).start() for name in ("alice", "admin", "bob")
    )
    group_id = alice.create_group("group", [member])
    alice.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin, member], group_id)
    set_sealing(alice, group_id, "hold")
    wait_until(lambda: get_sealing(admin, group_id) == "hold", "admin has the setting")
    restart_device(alice, offline=True)
    restart_device(admin, offline=True)
    alice.remove_member(group_id, admin.user_id)
    member.import_lines(alice.export_lines())
    if not IS_CONTROL:
        set_sealing(admin, group_id, "allow")
    member.import_lines(admin.export_lines())
    time.sleep(1)
    wait_until(lambda: not member.get_status()["unsaved_imports"], "the imports are saved", 30)
    restart_device(alice)
    wait_for_uploads(alice)
    time.sleep(6)
    return get_sealing(member, group_id)


def reproduce(cluster: Cluster) -> tuple[object, object]:
    return (False, "hold"), (revoke_setting_author(cluster), ratify_backdated_release(cluster))


run_scenario(reproduce)
