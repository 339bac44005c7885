"""An urgent message waits at the relay behind the drafts that another member has just uploaded.

Bob has a link of 40 kbit/s. Carol uploads 55 messages of 900 bytes, and Alice then sends an urgent
one. `--control` leaves Carol's messages out.
"""

import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

DEADLINE_S, TIMEOUT_S = 10, 60


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    link.set_profile(0.1, 40e3, 40e3)
    alice, carol = (cluster.create_device(name).start() for name in ("alice", "carol"))
    bob = RemoteDevice(cluster.create_device("bob"), link).start()
    group_id = alice.create_group("group", [bob, carol])
    alice.send_message(group_id, "first")
    wait_until(
        lambda: all(list_texts(it, group_id) for it in (bob, carol)), "both have joined", TIMEOUT_S
    )
    wait_until_caught_up(bob)
    time.sleep(3)
    if not is_control:
        carol.send_batch(group_id, [f"{index:900}" for index in range(55)])
    wait_until(lambda: carol.get_status()["unsaved"] == 0, "the drafts are saved")
    start_time = time.monotonic()
    alice.send_message(group_id, "urgent", urgent=True)
    measure_wait(lambda: "urgent" in list_texts(bob, group_id), TIMEOUT_S, 0.2)
    latency_s = time.monotonic() - start_time
    return latency_s <= DEADLINE_S, f"expected at most {DEADLINE_S} s, got {latency_s:.1f} s"


run_scenario(run_test)
