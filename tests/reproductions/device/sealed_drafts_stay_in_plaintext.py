"""The text of sealed drafts stays in device.db as plaintext, also after the conversation is
deleted.
"""

from support.client import Device, Environment, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    get_membership,
    run_scenario,
    wait_for_group,
    wait_until_all_saved,
)

MARKER = "shelter address"


def count_markers(device: Device) -> int:
    return sum(path.read_bytes().count(MARKER.encode()) for path in device.data_directory.iterdir())


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    admin, member = (cluster.create_device(name).start() for name in ("admin", "member"))
    group_id = admin.create_group("relief", [member])
    wait_for_group([member], group_id)
    member.wait_until_saved(member.send_message(group_id, "the group is synced"))
    if not IS_CONTROL:
        member.stop()
        member.start(offline=True)
    for index in range(50):
        member.send_message(group_id, f"{MARKER} {index} ".ljust(200, "x"))
    member.stop()
    wait_until_all_saved(member.start())
    member.stop()
    sealed_count = count_markers(member)

    member.start().remove_member(group_id, member.get_user_id())
    wait_until(lambda: get_membership(member, group_id) == "removed", "the member has left")
    wait_until_all_saved(member)
    member.request_json("DELETE", f"/v1/groups/{group_id}")
    member.stop()
    deleted_count = count_markers(member)
    if sealed_count or deleted_count:
        raise PromiseViolation(
            "expected: no plaintext of the 50 saved messages in the store; got: "
            f"{sealed_count} texts after they were "
            f"saved, and {deleted_count} after the conversation was deleted"
        )


run_scenario(run)
