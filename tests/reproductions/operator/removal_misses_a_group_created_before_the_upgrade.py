"""A saved `remove-everywhere` misses a group that a sibling created offline before its upgrade.

Needs HOSKA_V3_BINARY. With `--control`, the laptop creates the group after its upgrade.
"""

import time

from support.client import Environment, wait_until
from support.common import get_binary, run_script
from support.operator import Network

SECRET = "The depot code is 4711"


def check_removal(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY")).start()
    phone, mallory = (network.create_device(name).start() for name in ("Amina", "Mallory"))
    laptop = network.create_device("laptop", ["--link"]).start()
    phone.link_device(laptop)
    wait_until(laptop.get_user_id, "the laptop is linked")
    laptop.wait_until_joined(phone.create_group("Food", [mallory]))
    phone.wait_until_all_saved()
    for node in (phone, mallory, laptop, *network.relays):
        node.stop()
    network.binary = phone.binary = mallory.binary = environment.binary
    for node in (network, phone, mallory):
        node.start()

    if is_control:
        laptop.binary = environment.binary
    group_id = laptop.start(offline=True).create_group("Depot", [mallory])
    laptop.stop()
    phone.run("group", "remove-everywhere", "Mallory")
    phone.wait_until_all_saved()

    laptop.binary = environment.binary
    laptop.start().wait_until_all_saved()
    phone.wait_until_joined(group_id)
    time.sleep(11)
    phone.wait_until_saved(phone.send_message(group_id, SECRET), 20)
    time.sleep(4)
    if group_id in mallory.get_group_names() and SECRET in mallory.get_texts(group_id):
        return f"expected: Mallory is in no group; got: Mallory reads {SECRET!r}"
    return None


if __name__ == "__main__":
    run_script(check_removal)
