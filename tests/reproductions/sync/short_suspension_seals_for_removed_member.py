"""A removal that is saved during a suspension of 3 s does not bind a draft that is sealed after it.

Alice sends a message, and her device is suspended with its network. Meanwhile an admin removes
Mallory (saved). Alice sends again upon resumption. `--control` suspends her device for 5 s.
"""

import signal
import time

from support.client import Environment, wait_until
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    group_id = admin.create_group("group", [alice, mallory])
    for device in (alice, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    wait_until_caught_up(alice)
    alice.wait_until_saved(alice.send_message(group_id, "before"))

    alice.process.send_signal(signal.SIGSTOP)
    link.is_dropping = True
    resume_time = time.monotonic() + (5 if is_control else 3)
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved", 2.5)
    time.sleep(max(0.0, resume_time - time.monotonic()))
    link.is_dropping = False
    alice.process.send_signal(signal.SIGCONT)

    text = "written after the removal"
    alice.wait_until_saved(alice.send_message(group_id, text), 30)
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    texts = list_texts(mallory, group_id)
    return text not in texts, f"expected the removed member to read ['before'], got {texts}"


run_scenario(run_test)
