"""The removal of a queued user is repeated against a later addition by the same admin.

With `--control`, the phone connects before the laptop adds the user.
"""

import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_group,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    phone, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    laptop = cluster.create_device("laptop", link=True).start()
    phone.link_device(laptop)
    wait_until(laptop.get_user_id, "the laptop is linked")
    group_id = phone.create_group("Water", [])
    wait_for_membership(laptop, group_id)
    wait_until_uploaded(phone)

    phone.stop()
    phone.start(offline=True).add_members(group_id, [dana])
    phone.remove_member(group_id, dana.get_user_id())
    phone.stop()
    phone.start(offline=not is_control)
    time.sleep(3)

    laptop.add_members(group_id, [dana])
    wait_for_membership(dana, group_id)
    phone.stop()
    wait_until_uploaded(phone.start())
    time.sleep(5)
    membership = get_group(dana, group_id)["membership"]
    return None if membership == "member" else ("Dana is a member", f"Dana is {membership}")


run_scenario(reproduce)
