"""An admin's offline removals count as saved before the key that opens them to a newer member.

Bob is offline while another admin adds Carol. Bob removes two members, and connects over 2G until
`unsaved` is 0. Carol starts 11 s later and sends. With `--control`, Bob stays for another 10 s.
"""

import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import Link, RemoteDevice, list_texts, run_scenario, start_routed_cluster

TEXT = "written after the removal was saved"


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    names = ("admin", "carol", "other", "mallory")
    admin, carol, other, mallory = (cluster.create_device(name).start() for name in names)
    bob = RemoteDevice(cluster.create_device("bob"), link).start()
    group_id = bob.create_group("group", [other, mallory])
    bob.add_members(group_id, [admin], role="admin")
    bob.wait_until_saved(bob.send_message(group_id, "first"))
    wait_until(lambda: list_texts(admin, group_id), "admin has the first message")
    bob.stop()

    admin.add_members(group_id, [carol])
    admin.wait_until_saved(admin.send_message(group_id, "second"))
    for device in (carol, mallory):
        wait_until(lambda: "second" in list_texts(device, group_id), f"{device.name} has it")
    user_ids = [device.get_user_id() for device in (other, mallory)]
    for device in (admin, carol, other, mallory):
        device.stop()

    bob.start(offline=True)
    for user_id in user_ids:
        bob.remove_member(group_id, user_id)
    bob.stop()
    link.set_profile(0.3, 250e3, 50e3)
    bob.start()
    wait_until(lambda: bob.get_status()["unsaved"] == 0, "unsaved is 0 on bob", 30, 0.05)
    time.sleep(10 if is_control else 0)
    bob.stop()
    time.sleep(11)

    operation_id = carol.start().send_message(group_id, TEXT)
    # A message that stays queued keeps the promise too.
    measure_wait(lambda: carol.get_operation(operation_id)["state"] == "saved", 15)
    mallory.start()
    measure_wait(lambda: TEXT in list_texts(mallory, group_id), 8)
    texts = list_texts(mallory, group_id)
    return TEXT not in texts, f"expected mallory to read ['first', 'second'], got {texts}"


run_scenario(run_test)
