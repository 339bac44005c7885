"""A group whose 0.1.0 invitation a device opens after its upgrade must be found by `init
--recover`.
"""

import sys
import time

from support.client import Environment, wait_until
from support.common import get_binary, poll_until, run_script
from support.operator import Network


def check_recovery(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V1_BINARY")).start()
    admin, phone = network.create_device("admin").start(), network.create_device("Amina").start()
    contact = phone.get_identity()["contact"]
    # The phone is offline from before its addition until after the upgrade. In the control it joins
    # first.
    is_lost_before_upgrade = "--lost-before-upgrade" in sys.argv
    joins_first = is_control or is_lost_before_upgrade
    if not joins_first:
        phone.stop()
    group_id = admin.request_json("POST", "/v1/groups", {"name": "Water", "contacts": [contact]})[
        "group_id"
    ]
    admin.wait_until_all_saved()
    if joins_first:
        phone.wait_until_joined(group_id)

    for process in (*network.relays, admin, phone):
        process.stop()
    network.binary = admin.binary = phone.binary = environment.binary
    network.start()
    admin.start()
    if not is_lost_before_upgrade:
        phone.start().wait_until_joined(group_id)
        phone.wait_until_saved(phone.send_message(group_id, "hello"))
        time.sleep(3)
        phone.wait_until_all_saved()

    # The phone is stolen. Its owner recovers and resets.
    phone.stop()
    laptop = network.create_device(
        "laptop", ["--name", "Amina", "--recover"], phone.recovery_key + "\n"
    ).start()
    has_joined = poll_until(lambda: group_id in laptop.get_group_names(), 20)
    laptop.run("devices", "reset", stdin=phone.recovery_key + "\n")
    laptop.wait_until_all_saved()
    time.sleep(10)
    admin.wait_until_saved(admin.send_message(group_id, "secret"))
    wait_until(lambda: "secret" in admin.get_texts(group_id), "the message is applied")
    phone.start(offline=True).import_lines(admin.export_lines())
    has_leaked = "secret" in phone.get_texts(group_id)
    if has_joined and not has_leaked:
        return None
    return (
        "expected: the recovered device joins the group, and the reset excludes the phone; got: "
        f"joined={has_joined}, the phone reads a message from 10 s after the reset={has_leaked}"
    )


if __name__ == "__main__":
    run_script(check_recovery)
