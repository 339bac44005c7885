"""After a suspension of 3 s, a LAN peer allows sealing before any relay has been dialed.

Alice has a LAN peer and no uplink, and an admin removes Mallory (saved). Alice's device is
suspended for 3 s, during which her uplink returns. She sends upon resumption. `--control` suspends
it for 5 s.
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

LAN_ADDRESS, OUTAGE_S = "127.0.0.1:7450", 14


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    alice, bob = (RemoteDevice(cluster.create_device(name), link) for name in ("alice", "bob"))
    start_device(bob, "--offline", "--lan-listen", LAN_ADDRESS)
    start_device(alice, "--lan-peer", LAN_ADDRESS)
    bob.stop()
    group_id = admin.create_group("group", [alice, bob.start(), mallory])
    for device in (alice, bob, mallory):
        wait_until(lambda: group_id in device.get_group_names(), f"{device.name} has joined")
    bob.stop()
    start_device(bob, "--offline", "--lan-listen", LAN_ADDRESS)
    wait_until_caught_up(alice)

    link.is_dropping = True
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(OUTAGE_S)
    alice.process.send_signal(signal.SIGSTOP)
    time.sleep(5 if is_control else 3)
    link.is_dropping = False
    alice.process.send_signal(signal.SIGCONT)

    text, send_time = "written after the suspension", time.monotonic()
    operation_id = alice.send_message(group_id, text)
    wait_until(lambda: alice.get_operation(operation_id)["state"] != "queued", "it is sealed", 30)
    sealing_delay_s = time.monotonic() - send_time
    alice.wait_until_saved(operation_id, 30)
    saving_delay_s = time.monotonic() - send_time
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    texts = list_texts(mallory, group_id)
    return not texts, (
        f"expected the removed member to read [], got {texts}; it was sealed after "
        f"{sealing_delay_s:.2f} s and saved after {saving_delay_s:.2f} s"
    )


run_scenario(run_test)
