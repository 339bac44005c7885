#!/usr/bin/env python3
"""A connected admin's rename must not be readable by a member whose removal was saved earlier.

Requires root. With --control, the admin renames once it is caught up.
"""

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

NEW_NAME = "Shelter at 12 Elm Street"


def run(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    creator, target = (cluster.create_device(name).start() for name in ("creator", "target"))
    admin = RemoteDevice(cluster.create_device("admin"), link).start()
    group_id, target_id = creator.create_group("Water", [target]), target.get_user_id()
    creator.add_members(group_id, [admin], role="admin")
    for device in (admin, target):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    admin.stop()
    creator.send_batch(group_id, [f"message {index}" for index in range(100)])
    creator.remove_member(group_id, target_id)
    wait_until(lambda: creator.get_status()["unsaved"] == 0, "the removal is saved")
    target.stop()

    link.set_profile(0.3, 250e3, 50e3)  # 2G
    admin.start()
    wait_until(lambda: get_connectivity(admin)["edge"], "the admin is connected", 20)
    if is_control:
        wait_until_caught_up(admin)
    admin.request_json("PUT", f"/v1/groups/{group_id}/name", {"name": NEW_NAME})
    wait_until(lambda: creator.get_group_names()[group_id] == NEW_NAME, "the rename arrives", 30)
    target.start()
    measure_wait(lambda: target.get_group_names()[group_id] == NEW_NAME, 5)
    name = target.get_group_names()[group_id]
    return name != NEW_NAME, f"expected the removed member to show 'Water'; got {name!r}"


run_scenario(run)
