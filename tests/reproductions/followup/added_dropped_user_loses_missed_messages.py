"""A dropped user who is added with `group add` must get the messages that it has missed, at the
latest after `readmit`.
"""

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.followup import Network, create_group_with_dropped_member, request_status

MISSED_TEXTS = [f"missed {index}" for index in range(5)]


def check_history(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    creator, admin, member = (
        network.create_device(name).start() for name in ("creator", "admin", "member")
    )
    group_id = create_group_with_dropped_member(creator, admin, member)
    creator.send_batch(group_id, MISSED_TEXTS)
    creator.wait_until_all_saved()
    if not is_control:
        result = creator.run(
            "group", "add", group_id, member.get_identity()["contact"], check=False
        )
        print(f"group add: exit code {result.returncode}: {result.stdout}{result.stderr}")
    status, body = request_status(
        creator, "POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [member.get_user_id()]}
    )
    creator.send_message(group_id, "after")
    wait_until(lambda: "after" in member.get_texts(group_id), "the user is a member again", 20)
    if poll_until(lambda: set(MISSED_TEXTS) <= set(member.get_texts(group_id)), 15):
        return None
    return (
        f"expected: the 5 missed messages; got: {member.get_texts(group_id)}, and readmit "
        f"returns {status} {body.decode()}"
    )


if __name__ == "__main__":
    run_script(check_history)
