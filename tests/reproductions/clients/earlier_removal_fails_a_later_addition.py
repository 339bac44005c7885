"""A finished `remove-everywhere` fails an addition that a sibling queues afterwards.

With `--control`, the laptop connects once between the removal and the addition.
"""

import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    get_group,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "Welcome, Dana"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    phone, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    laptop = cluster.create_device("laptop", link=True).start()
    phone.link_device(laptop)
    wait_until(laptop.get_user_id, "the laptop is linked")
    water_id, food_id = phone.create_group("Water", []), phone.create_group("Food", [dana])
    for group_id in (water_id, food_id):
        wait_for_membership(laptop, group_id)
    if not is_control:
        laptop.stop()

    run_json_command(phone, "group", "remove-everywhere", "Dana")
    wait_until_uploaded(phone)
    phone.add_members(food_id, [dana])
    wait_until_uploaded(phone)
    time.sleep(2)

    laptop.stop()
    laptop.start(offline=True)
    run_json_command(laptop, "group", "add", "Water", get_contact(dana))
    operation_id = laptop.send_message(water_id, TEXT)
    laptop.stop()
    laptop.start().wait_until_saved(operation_id, 20)
    errors = [change.get("error") for change in get_group(laptop, water_id)["queued_changes"]]
    # Repeating a failed addition does not give Dana the message.
    laptop.add_members(water_id, [dana])
    wait_for_membership(dana, water_id)
    time.sleep(4)
    texts = get_texts(dana, water_id)
    if TEXT not in texts:
        return f"Dana reads {TEXT!r}", f"Dana reads {texts}; errors of the addition: {errors}"
    return None


run_scenario(reproduce)
