"""A removal of release 0.1.0 must stand after the upgrade, also if its device was revoked later."""

import time

from support.client import Environment, require, wait_until
from support.common import get_binary, poll_until, run_script
from support.operator import Network


def check_removal(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V1_BINARY")).start()
    old_phone, target = network.create_device("admin").start(), network.create_device("Bo").start()
    new_phone = network.create_device("new-phone", ["--link"]).start()
    old_phone.link_device(new_phone)
    group_id, target_id = old_phone.create_group("Water", [target]), target.get_user_id()
    new_phone.wait_until_joined(group_id)
    target.wait_until_joined(group_id)

    # Every device is online, and each step is saved and applied before the next.
    old_phone.remove_member(group_id, target_id)
    old_phone.wait_until_all_saved()
    wait_until(lambda: target_id not in new_phone.get_member_roles(group_id), "it is applied")
    new_phone.wait_until_saved(new_phone.send_message(group_id, "secret"))
    if not is_control:
        new_phone.revoke_device(old_phone.get_identity()["device_id"])
    new_phone.wait_until_saved(new_phone.send_message(group_id, "later"))
    new_phone.wait_until_all_saved()
    require("secret" not in target.get_texts(group_id), "release 0.1.0 has leaked the message")

    for process in (old_phone, new_phone, target, *network.relays):
        process.stop()
    network.binary = new_phone.binary = target.binary = environment.binary
    network.start()
    new_phone.start()
    target.start()
    time.sleep(6)
    group = new_phone.request_json("GET", f"/v1/groups/{group_id}")
    dropped_names = [user["name"] for user in group["dropped_users"]]

    # This is an ordinary addition, and not `readmit`.
    new_phone.add_members(group_id, [target])
    new_phone.wait_until_saved(new_phone.send_message(group_id, "welcome back"), 20)
    require(poll_until(lambda: "welcome back" in target.get_texts(group_id), 20), "no delivery")
    has_leaked = poll_until(lambda: "secret" in target.get_texts(group_id), 6)
    if not dropped_names and not has_leaked:
        return None
    return (
        "expected: no dropped user, and only 'welcome back' after the addition; got: "
        f"dropped_users {dropped_names}, and the user reads {target.get_texts(group_id)}"
    )


if __name__ == "__main__":
    run_script(check_removal)
