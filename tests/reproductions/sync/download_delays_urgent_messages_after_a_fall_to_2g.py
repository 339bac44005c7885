"""Urgent messages take over ten seconds when a link falls to 2G during a download.

Bob downloads a file of 12 MiB at 20 Mbit/s. After 3 MB his link falls to 250/50 kbit/s. He and
Alice then send an urgent message every 3 s. `--control` leaves the download out.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import Device, Environment, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

MESSAGE_COUNT, DEADLINE_S, TIMEOUT_S = 6, 10, 60


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    link.set_profile(0.1, 20e6, 4e6)
    alice = cluster.create_device("alice").start()
    bob = RemoteDevice(cluster.create_device("bob"), link).start()
    group_id = alice.create_group("group", [bob])
    path = f"/v1/groups/{group_id}"
    with alice.open_response("POST", f"{path}/files?name=map", os.urandom(12 << 20)) as response:
        event_id = alice.wait_until_saved(json.load(response)["operation_id"], 60)["event_id"]
    wait_until(lambda: list_texts(bob, group_id), "bob has the file's message")
    wait_until_caught_up(bob)

    if not is_control:
        bob.request_json("GET", f"{path}/messages/{event_id}/attachment")
        wait_until(lambda: link.byte_counts["down"] > 3e6, "3 MB are downloaded", 60)
    link.set_profile(0.3, 250e3, 50e3)

    def measure_delivery(sender: Device, recipient: Device, index: int) -> float:
        time.sleep(1 + 3 * index)
        text, start_time = f"{sender.name} {index}", time.monotonic()
        sender.send_message(group_id, text, urgent=True)
        measure_wait(lambda: text in list_texts(recipient, group_id), TIMEOUT_S, 0.2)
        return round(time.monotonic() - start_time, 1)

    with ThreadPoolExecutor(2 * MESSAGE_COUNT) as executor:
        futures = [
            [executor.submit(measure_delivery, *pair, index) for index in range(MESSAGE_COUNT)]
            for pair in ((alice, bob), (bob, alice))
        ]
    incoming, outgoing = ([future.result() for future in direction] for direction in futures)
    return max(incoming + outgoing) <= DEADLINE_S, (
        f"expected each delivery within {DEADLINE_S} s, got {incoming} to bob "
        f"and {outgoing} from bob"
    )


run_scenario(run_test)
