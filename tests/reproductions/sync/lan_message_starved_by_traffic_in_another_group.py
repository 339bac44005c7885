"""On a LAN, traffic in one group keeps the messages of other common groups from arriving for as
long as it lasts.

Two offline devices share GROUP_COUNT groups over a link with a 20 ms round trip. Bob sends 5
messages/s to one group, and one urgent message to each of 10 others. `--control` leaves the 5
messages/s out.
"""

import os
import threading
import time

from support.client import Environment, require, wait_until
from support.common import measure_wait
from support.sync import (
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

GROUP_COUNT = int(os.environ.get("GROUP_COUNT", 250))
ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 0.02))
MESSAGES_PER_S = float(os.environ.get("MESSAGES_PER_S", 5))
TIMEOUT_S = 30


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    link.set_profile(0.002, 50e6, 50e6)
    bob, alice = (
        cluster.create_device("bob").start(),
        RemoteDevice(cluster.create_device("alice"), link).start(),
    )
    group_ids = sorted(bob.create_group(f"group {index}", [alice]) for index in range(GROUP_COUNT))
    wait_until(
        lambda: len(alice.get_group_names()) == GROUP_COUNT, "alice has joined every group", 60, 0.5
    )
    wait_until_caught_up(alice)
    alice.stop()
    bob.stop()

    link.round_trip_s = ROUND_TRIP_S
    start_device(bob, "--offline", "--lan-listen", f"{SERVER_ADDRESS}:7450")
    start_device(alice, "--offline", "--lan-peer", f"{SERVER_ADDRESS}:7450")
    for group_id in (group_ids[0], group_ids[-1]):
        bob.send_message(group_id, "first")
        wait_until(lambda: "first" in list_texts(alice, group_id), "LAN sync works", 30)
    time.sleep(3)

    stop_event = threading.Event()

    def send_traffic() -> None:
        while not stop_event.wait(1 / MESSAGES_PER_S):
            bob.send_message(group_ids[0], "traffic")

    thread = threading.Thread(target=send_traffic, daemon=True)
    if not is_control:
        thread.start()
    time.sleep(1)
    pending_ids = {group_ids[GROUP_COUNT * tenth // 10 - 1] for tenth in range(1, 11)}
    operation_ids = [bob.send_message(group_id, "urgent", urgent=True) for group_id in pending_ids]
    require(
        all(bob.get_operation(it)["state"] == "sealed" for it in operation_ids),
        "a message is not sealed",
    )

    def has_received_all() -> bool:
        pending_ids.difference_update(
            [it for it in pending_ids if "urgent" in list_texts(alice, it)]
        )
        return not pending_ids

    initial_byte_count = sum(link.byte_counts.values())
    delay_s = measure_wait(has_received_all, TIMEOUT_S, 0.2)
    missing_count = len(pending_ids)
    print(f"{(sum(link.byte_counts.values()) - initial_byte_count) / 1e6:.1f} MB crossed the link")
    stop_event.set()
    if delay_s is None:
        print(f"after the traffic stopped, they arrived in {measure_wait(has_received_all, 10)} s")
        return (
            False,
            (
                f"expected 10 urgent messages within 10 s, got {missing_count} still missing "
                f"after {TIMEOUT_S} s"
            ),
        )
    return (
        delay_s <= 10,
        f"expected 10 urgent messages within 10 s, got the last after {delay_s:.1f} s",
    )


run_scenario(run_test)
