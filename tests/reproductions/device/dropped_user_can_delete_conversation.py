"""A dropped user, who has not left, can delete the conversation."""

from support.client import Environment, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    create_group_with_dropped_member,
    get_membership,
    request_status,
    run_scenario,
)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    creator, admin, member = (
        cluster.create_device(name).start() for name in ("creator", "admin", "member")
    )
    group_id = create_group_with_dropped_member(creator, admin, member)
    wait_until(lambda: member.get_status()["unsaved_imports"] == 0, "unsaved_imports is 0", 40)
    operation_id = member.send_message(group_id, "queued while dropped")
    if IS_CONTROL:
        creator.request_json(
            "POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [member.get_user_id()]}
        )
        wait_until(
            lambda: get_membership(member, group_id) == "member", "the member is readmitted", 30
        )
    status, body = request_status(member, "DELETE", f"/v1/groups/{group_id}")
    if status != 403:
        raise PromiseViolation(
            f"expected: 403, because the user has not left; got: {status} {body}; the "
            "group is listed: "
            f"{group_id in member.get_group_names()}; its draft is "
            f"{member.get_operation(operation_id)['state']}"
        )


run_scenario(run)
