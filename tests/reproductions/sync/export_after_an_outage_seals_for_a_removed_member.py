"""An export after the uplink has returned seals without dialing if the group has an older draft.

Three senders on 2G links each write a draft during an outage, in which Mallory's removal is saved.
The uplinks return, and 0.5 s later each writes another message and exports. With `--control`, they
write no draft during the outage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.client import Environment, wait_until
from support.sync import (
    Link,
    RemoteDevice,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

SENDER_COUNT, DRAFT_DELAY_S, OUTAGE_S, EXPORT_DELAY_S = 3, 20, 35, 0.5


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    senders = [
        RemoteDevice(cluster.create_device(f"sender{index}"), Link()).start()
        for index in range(SENDER_COUNT)
    ]
    group_id = admin.create_group("group", [mallory, *senders])
    for device in (mallory, *senders):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
        wait_until_caught_up(device)

    for sender in senders:
        sender.link.set_profile(0.6, 100e3, 50e3)
        sender.link.is_dropping = True
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(DRAFT_DELAY_S)
    if not is_control:
        for sender in senders:
            sender.send_message(group_id, "during the outage")
    time.sleep(OUTAGE_S - DRAFT_DELAY_S)

    def send_and_export(sender: RemoteDevice) -> None:
        sender.link.is_dropping = False
        time.sleep(EXPORT_DELAY_S)
        operation_id = sender.send_message(group_id, "after the outage")
        sender.export_lines()
        sender.wait_until_saved(operation_id, 60)

    with ThreadPoolExecutor(SENDER_COUNT) as executor:
        list(executor.map(send_and_export, senders))
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    time.sleep(2)
    texts = [message["text"] for message in mallory.get_messages(group_id)]
    return not texts, f"expected mallory to read nothing, got {texts}"


run_scenario(run_test)
