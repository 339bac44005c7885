"""A removal that is saved during a suspension of 1 s does not bind a promotion or link after it.

Alice's device is suspended with its network. Meanwhile another admin removes Mallory (saved). Upon
resumption Alice links a device and promotes Carol. `--control` suspends her device for 5 s.
"""

import signal
import threading
import time

from support.client import Environment, wait_until
from support.sync import (
    Link,
    RemoteDevice,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, carol, mallory = (
        cluster.create_device(name).start() for name in ("admin", "carol", "mallory")
    )
    laptop = cluster.create_device("laptop", link=True).start()
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    alice_id, carol_id = alice.get_user_id(), carol.get_user_id()
    group_id = admin.create_group("group", [carol, mallory])
    group_path = f"/v1/groups/{group_id}"
    admin.add_members(group_id, [alice], role="admin")
    for device in (alice, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    wait_until(lambda: alice_id in mallory.get_member_roles(group_id), "mallory lists alice")
    wait_until_caught_up(alice)
    alice.wait_until_saved(alice.send_message(group_id, "before"))
    initial_members = mallory.request_json("GET", group_path)["members"]

    alice.process.send_signal(signal.SIGSTOP)
    link.is_dropping = True
    resume_time = time.monotonic() + (5 if is_control else 1)
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(max(0.0, resume_time - time.monotonic()))
    alice.process.send_signal(signal.SIGCONT)
    threading.Timer(0.2, lambda: setattr(link, "is_dropping", False)).start()

    alice.link_device(laptop)
    alice.request_json("PUT", f"{group_path}/members/{carol_id}/role", {"role": "admin"})
    wait_until(lambda: admin.get_member_roles(group_id)[carol_id] == "admin", "carol is an admin")
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    members = mallory.request_json("GET", group_path)["members"]
    changed_names = [member["name"] for member in members if member not in initial_members]
    return not changed_names, f"expected mallory to see no changed member, got {changed_names}"


run_scenario(run_test)
