#!/usr/bin/env python3
"""A restore seals a queued leave that has failed on the original, whose user has stayed.

With --control, the backup is made after the leave has failed.
"""

from __future__ import annotations

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    ben, amina, carl = (network.create_device(name).start() for name in ("ben", "amina", "carl"))
    group_id = ben.create_group("Water", [carl])
    path, backup = f"/v1/groups/{group_id}", environment.allocate_path("backup")
    ben.add_members(group_id, [amina], role="admin")
    amina.wait_until_joined(group_id)
    amina.wait_until_saved(amina.send_message(group_id, "first"))
    amina.stop()
    amina.run("group", "leave", group_id)
    if not is_control:
        amina.run("backup", backup)
    ben.run("group", "leave", group_id)
    wait_until(lambda: ben.get_user_id() not in carl.get_member_roles(group_id), "ben has left")
    ben.wait_until_all_saved()

    amina.start()
    wait_until(
        lambda: any(it["error"] for it in amina.request_json("GET", path)["queued_changes"]),
        "the leave of the last admin has failed",
    )
    if is_control:
        amina.run("backup", backup)
    amina.run("group", "set-role", group_id, "carl", "admin")
    amina.wait_until_saved(amina.send_message(group_id, "I stay"))
    amina.process.kill()

    amina.data_directory = environment.allocate_path("restored")
    amina.run("restore", backup, stdin=amina.recovery_key)
    restored_count = amina.start(offline=True).request_json("GET", path).get("restored_count")
    amina.stop()
    amina.start()
    poll_until(lambda: amina.get_user_id() not in carl.get_member_roles(group_id), 10)
    carl.wait_until_saved(carl.send_message(group_id, "later"))
    if poll_until(lambda: "later" in amina.get_texts(group_id), 10):
        return None
    membership = amina.request_json("GET", path)["membership"]
    return (
        f"expected membership `member` and the later message; got `{membership}` without it, "
        f"and restored_count was {restored_count}"
    )


if __name__ == "__main__":
    run_script(check)
