"""A device ignores a saved `remove-everywhere` of a sibling that was revoked afterwards.

With `--control`, the phone is not revoked.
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
    laptop, mallory = (cluster.create_device(name).start() for name in ("Amina", "Mallory"))
    phone, tablet = (cluster.create_device(name, link=True).start() for name in ("phone", "tablet"))
    for device in (tablet, phone):
        laptop.link_device(device)
        wait_until(device.get_user_id, f"the {device.name} is linked")
    food_id = laptop.create_group("Food", [mallory])
    for device in (phone, tablet):
        wait_for_membership(device, food_id)
    wait_until_uploaded(laptop)

    laptop.stop()
    group_id = laptop.start(offline=True).create_group("Depot", [mallory])
    laptop.stop()
    run_json_command(phone, "group", "remove-everywhere", "Mallory")
    wait_until_uploaded(phone)
    phone_id = phone.get_identity()["device_id"]
    phone.stop()
    if not is_control:
        tablet.revoke_device(phone_id)
        wait_until_uploaded(tablet)

    wait_until_uploaded(laptop.start())
    time.sleep(11)
    laptop.wait_until_saved(laptop.send_message(group_id, SECRET), 20)
    time.sleep(4)
    if group_id in mallory.get_group_names() and SECRET in get_texts(mallory, group_id):
        return "Mallory is in no group", f"Mallory reads {SECRET!r}"
    return None


run_scenario(reproduce)
