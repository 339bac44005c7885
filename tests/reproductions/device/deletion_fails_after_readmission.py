"""After a readmission has reopened an opaque message, the conversation can never be deleted."""

from support.client import Environment, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    get_membership,
    request_status,
    run_scenario,
    transfer_events,
    wait_for_group,
    wait_until_all_saved,
)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    creator, admin, member = (
        cluster.create_device(name).start() for name in ("creator", "admin", "member")
    )
    group_id = creator.create_group("relief", [])
    creator.add_members(group_id, [admin], role="admin")
    wait_for_group([admin], group_id)
    wait_until_all_saved(creator)

    # The admin adds the member offline, concurrently with its own removal, so the member is
    # dropped.
    admin.stop()
    admin.start(offline=True)
    creator.remove_member(group_id, admin.get_user_id())
    wait_until_all_saved(creator)
    admin.add_members(group_id, [member])
    transfer_events(admin, member)
    admin.stop()
    wait_until(lambda: get_membership(member, group_id) == "dropped", "the member is dropped", 30)
    wait_until(
        lambda: creator.request_json("GET", f"/v1/groups/{group_id}")["dropped_users"],
        "the creator lists it",
    )

    if not IS_CONTROL:
        operation = creator.wait_until_saved(
            creator.send_message(group_id, "sent while the member is dropped")
        )
        state_path = f"/v1/events/{operation['event_id']}"
        wait_until(
            lambda: request_status(member, "GET", state_path)[0] == 200,
            "the dropped member stores the message",
        )
    creator.request_json(
        "POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [member.get_user_id()]}
    )
    wait_until(lambda: get_membership(member, group_id) == "member", "the member is readmitted", 30)
    creator.send_message(group_id, "sent after the readmission")
    expected_count = 1 if IS_CONTROL else 2
    wait_until(
        lambda: len(get_texts(member, group_id)) == expected_count, "all messages are shown", 30
    )
    event_id = member.get_messages(group_id)[0]["event_id"]
    print(
        "feed of the message:",
        [entry["change"] for entry in member.get_feed() if entry["event_id"] == event_id],
    )

    member.remove_member(group_id, member.get_user_id())
    wait_until(lambda: get_membership(member, group_id) == "removed", "the member has left", 30)
    for _ in range(2):
        status, body = request_status(member, "DELETE", f"/v1/groups/{group_id}?force=true")
        if status == 200:
            return
        member.stop()
        member.start()
    raise PromiseViolation(
        f"expected: DELETE of the left conversation returns 200; got: {status} {body}, "
        "also after a restart"
    )


run_scenario(run)
