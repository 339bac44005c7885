"""In low-power mode, a suspension of up to a minute does not end the synced state.

Alice's device is suspended for 20 s, with its network. Meanwhile an admin removes Mallory (saved).
Two seconds after the device and its network have resumed, Alice sends a message. `--control` runs
her device in the default power mode.
"""

import signal
import time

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

SUSPENSION_S = 20


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    alice = start_device(
        RemoteDevice(cluster.create_device("alice"), link), *([] if is_control else ["--low-power"])
    )
    group_id = admin.create_group("group", [alice, mallory])
    for device in (alice, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    alice.wait_until_saved(alice.send_message(group_id, "before"))
    wait_until_caught_up(alice)
    time.sleep(12)  # The edge sends no more heartbeats after a few seconds without events.

    alice.process.send_signal(signal.SIGSTOP)
    link.is_dropping = True
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(SUSPENSION_S)
    link.is_dropping = False
    alice.process.send_signal(signal.SIGCONT)
    time.sleep(2)

    text = "written after the removal"
    alice.wait_until_saved(alice.send_message(group_id, text), 30)
    wait_until(lambda: text in list_texts(admin, group_id), "the admin has the message")
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    texts = list_texts(mallory, group_id)
    return text not in texts, f"expected the removed member to read ['before'], got {texts}"


run_scenario(run_test)
