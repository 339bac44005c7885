#!/usr/bin/env python3
"""Until its first connection, an upgraded device changes members like one without any relay.

With --control, the device connects once after its upgrade, before the other admin's changes.
"""

from __future__ import annotations

import time

from support.client import Environment
from support.common import get_binary, poll_until, run_script
from support.operator import Network

NEW_NAME = "Shelter at 12 Elm Street"


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY")).start()
    devices = [network.create_device(name).start() for name in ("creator", "admin", "target")]
    creator, admin, target = devices
    target_id = target.get_user_id()
    addition = {"contacts": [admin.get_identity()["contact"]], "role": "admin"}

    def create_group(name: str) -> str:
        group_id = creator.create_group(name, [target])
        creator.request_json("POST", f"/v1/groups/{group_id}/members", addition)
        target.wait_until_joined(group_id)
        return group_id

    water_id = create_group("Water")
    for group_id in (water_id, create_group("Food")):
        admin.wait_until_joined(group_id)
        admin.wait_until_saved(admin.send_message(group_id, "before the upgrade"))
    for process in (*devices, *network.relays):
        process.stop()
    network.binary = creator.binary = admin.binary = target.binary = environment.binary
    network.start()
    creator.start()
    target.start()
    if is_control:
        admin.start().wait_until_saved(admin.send_message(water_id, "after the upgrade"))
        admin.stop()

    medical_id = create_group("Medical")
    creator.remove_member(water_id, target_id)
    creator.wait_until_all_saved()
    target.stop()

    admin.run("group", "rename", water_id, NEW_NAME)
    admin.run("group", "remove-everywhere", target_id)
    admin.start().wait_until_joined(medical_id)
    poll_until(lambda: target_id not in admin.get_member_roles(medical_id), 15)
    admin.wait_until_saved(admin.send_message(medical_id, "secret"), 20)
    admin.wait_until_all_saved()
    target.start()
    time.sleep(6)
    actual = target.get_group_names()[water_id], target.get_texts(medical_id)
    if actual == ("Water", []):
        return None
    return f"expected the removed user to read the name 'Water' and no message; got {actual}"


if __name__ == "__main__":
    run_script(check)
