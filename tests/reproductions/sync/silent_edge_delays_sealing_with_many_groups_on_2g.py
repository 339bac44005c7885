"""One silent relay keeps a message unsealed for over ten seconds, although two others are healthy.

Alice has 400 groups and a 2G link. Her edge is paused, and she sends an urgent message.
`--control` leaves the pause out.
"""

import os
import signal
import time

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

GROUP_COUNT = int(os.environ.get("GROUP_COUNT", 400))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    bob = cluster.create_device("bob").start()
    group_id, *_ = [bob.create_group("group", [alice]) for _ in range(GROUP_COUNT)]
    wait_until(lambda: len(alice.get_group_names()) == GROUP_COUNT, "alice has joined", 60, 0.3)
    alice.wait_until_saved(alice.send_message(group_id, "first"))
    wait_until(lambda: alice.get_status()["unsaved"] == 0, "alice has unsaved=0", 60)
    wait_until_caught_up(alice)
    alice.stop()
    link.set_profile(0.3, 250e3, 50e3)
    wait_until_caught_up(alice.start(), 60)
    time.sleep(25)  # The confirming rounds end, and the link becomes idle.

    edge_id = get_connectivity(alice)["edge"]
    if not is_control:
        edge = next(relay for relay in cluster.relays if edge_id.startswith(relay.id))
        edge.process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    operation_id = alice.send_message(group_id, "evacuate", urgent=True)
    measure_wait(lambda: alice.get_operation(operation_id)["state"] != "queued", 60)
    sealing_delay_s = time.monotonic() - start_time
    measure_wait(lambda: "evacuate" in list_texts(bob, group_id), 30)
    delay_s = time.monotonic() - start_time
    return delay_s <= 10, (
        f"expected delivery within 10 s, got {delay_s:.1f} s; "
        f"the message was queued for {sealing_delay_s:.1f} s"
    )


run_scenario(run_test)
