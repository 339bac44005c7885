"""A LAN peer that lacks a saved removal lets a device seal before its healthy relays have answered.

An admin removes Mallory (saved) while Alice's device is stopped and Mallory's has no relay. Alice
queues a message and starts her device, with three healthy relays and with Mallory's device as a LAN
peer. `--control` leaves the peer out.
"""

from support.client import Environment, wait_until
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS = "127.0.0.1:7450"


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin = cluster.create_device("admin").start()
    alice, mallory = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("alice", "mallory")
    )
    group_id = admin.create_group("group", [alice, mallory])
    mallory_id = mallory.get_user_id()
    for device in (alice, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
        device.stop()
    admin.remove_member(group_id, mallory_id)
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")

    text = "written after the removal"
    operation_id = alice.start(offline=True).send_message(group_id, text)
    alice.stop()
    start_device(mallory, "--offline", "--lan-listen", LAN_ADDRESS)
    start_device(alice, *([] if is_control else ["--lan-peer", LAN_ADDRESS]))
    alice.wait_until_saved(operation_id)
    mallory.stop()
    wait_until_caught_up(mallory.start())
    texts = list_texts(mallory, group_id)
    return not texts, f"expected the removed member to read [], got {texts}"


run_scenario(run_test)
