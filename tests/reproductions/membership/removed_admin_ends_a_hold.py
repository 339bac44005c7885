"""A removed admin's offline switch to `allow` releases the draft of an unaware member."""

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def set_sealing(device: Device, group_id: str, value: str) -> None:
    path = f"/v1/groups/{group_id}/unsynced-sealing"
    device.request_json("PUT", path, {"unsynced_sealing": value})


def reproduce(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "admin", "member")
    alice, admin, member = (create_user(cluster, name).start() for name in names)
    group_id = alice.create_group("group", [member])
    alice.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin, member], group_id)
    set_sealing(alice, group_id, "hold")
    wait_until(
        lambda: all(
            get_group(it, group_id)["unsynced_sealing"] == "hold" for it in (admin, member)
        ),
        "all have the setting",
    )
    restart_device(admin, offline=True)
    restart_device(member, offline=True)
    alice.remove_member(group_id, admin.user_id)
    wait_for_uploads(alice)
    member.send_message(group_id, "secret")

    def is_read() -> bool:
        admin.import_lines(member.export_lines())
        return poll_until(lambda: "secret" in get_marks(admin, group_id), 2)

    if IS_CONTROL:
        return False, is_read()
    set_sealing(admin, group_id, "allow")
    member.import_lines(admin.export_lines())
    if is_read():
        return "queued", "read without the member's acceptance"
    set_sealing(member, group_id, "allow")
    return True, is_read()


run_scenario(reproduce)
