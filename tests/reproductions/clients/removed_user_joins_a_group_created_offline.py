"""A saved `remove-everywhere` does not stop a sibling's unpublished group with that user.

With `--control`, the laptop queues an addition to an existing group instead.
"""

import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

SECRET = "The depot code is 4711"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    phone, mallory = (cluster.create_device(name).start() for name in ("Amina", "Mallory"))
    laptop = cluster.create_device("laptop", link=True).start()
    phone.link_device(laptop)
    wait_until(laptop.get_user_id, "the laptop is linked")
    wait_for_membership(laptop, phone.create_group("Food", [mallory]))
    group_id = phone.create_group("Water", [])
    wait_for_membership(laptop, group_id)

    laptop.stop()
    laptop.start(offline=True)
    if is_control:
        laptop.add_members(group_id, [mallory])
    else:
        group_id = laptop.create_group("Depot", [mallory])
    run_json_command(phone, "group", "remove-everywhere", "Mallory")
    wait_until_uploaded(phone)

    laptop.stop()
    wait_until_uploaded(laptop.start())
    wait_for_membership(phone, group_id)
    time.sleep(11)
    phone.wait_until_saved(phone.send_message(group_id, SECRET), 20)
    time.sleep(4)
    if group_id in mallory.get_group_names() and SECRET in get_texts(mallory, group_id):
        return "Mallory is in no group", f"Mallory reads {SECRET!r}"
    return None


run_scenario(reproduce)
