"""A dormant sibling removes a user from a group that a finished `remove-everywhere` had left out.

With `--control`, the laptop connects before its user becomes an admin again.
"""

import time

from support.client import Environment, require, wait_until
from support.clients import (
    Violation,
    get_group,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    creator, phone, dana = (
        cluster.create_device(name).start() for name in ("Creator", "Amina", "Dana")
    )
    laptop = cluster.create_device("laptop", link=True).start()
    phone.link_device(laptop)
    user_id = wait_until(laptop.get_user_id, "the laptop is linked")
    group_id = creator.create_group("Water", [phone])
    for device in (phone, laptop):
        wait_for_membership(device, group_id)

    def set_role(role: str) -> None:
        creator.request_json("PUT", f"/v1/groups/{group_id}/members/{user_id}/role", {"role": role})
        wait_until(lambda: phone.get_member_roles(group_id)[user_id] == role, f"the role is {role}")

    set_role("admin")
    wait_until(lambda: laptop.get_member_roles(group_id)[user_id] == "admin", "Amina is an admin")
    laptop.add_members(group_id, [dana])
    wait_for_membership(dana, group_id)
    wait_until_uploaded(laptop)
    laptop.stop()

    set_role("member")
    food_id = phone.create_group("Food", [dana])
    wait_for_membership(dana, food_id)
    result = phone.request_json("DELETE", f"/v1/users/{dana.get_user_id()}/memberships")
    require(result["group_ids"] == [food_id], f"unexpected groups: {result}")
    wait_until_uploaded(phone)
    if is_control:
        laptop.start()
    time.sleep(5)
    set_role("admin")
    time.sleep(2)
    require(get_group(dana, group_id)["membership"] == "member", "Dana was removed early")
    if not is_control:
        laptop.start()
    time.sleep(6)
    membership = get_group(dana, group_id)["membership"]
    return None if membership == "member" else ("Dana stays in Water", f"Dana is {membership}")


run_scenario(reproduce)
