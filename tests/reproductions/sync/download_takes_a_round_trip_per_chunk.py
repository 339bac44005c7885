"""After an idle time, a download on a fast link with a long round trip takes one chunk at a time.

The link has 10 Mbit/s and a round trip of 0.3 s. Alice opens three files of 2 MB, each after ten
idle seconds. `--control` leaves the idle time out.
"""

import json
import os
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import Link, RemoteDevice, list_texts, run_scenario, start_routed_cluster

ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 0.3))
FILE_COUNT, FILE_SIZE, IDLE_S, DEADLINE_S, TIMEOUT_S = 3, 2_000_000, 10, 15, 45


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    link.set_profile(ROUND_TRIP_S, 10e6, 2e6)
    sender = cluster.create_device("sender").start()
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    group_id, event_ids = sender.create_group("group", [alice]), []
    for _ in range(FILE_COUNT):
        path = f"/v1/groups/{group_id}/files?name=map.bin&text=map"
        with sender.open_response("POST", path, os.urandom(FILE_SIZE)) as response:
            operation_id = json.loads(response.read())["operation_id"]
        event_ids.append(sender.wait_until_saved(operation_id, 30)["event_id"])
    wait_until(lambda: len(list_texts(alice, group_id)) == FILE_COUNT, "alice lists the files", 30)

    def is_downloaded(event_id: str) -> bool:
        path = f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        with alice.open_response("GET", path) as response:
            response.read()
            return response.status == 200

    durations_s = []
    for event_id in event_ids:
        time.sleep(0 if is_control else IDLE_S)
        duration_s = measure_wait(lambda: is_downloaded(event_id), TIMEOUT_S, 0.2)
        durations_s.append(round(duration_s or TIMEOUT_S, 1))
        if durations_s[-1] > DEADLINE_S:
            break
    return (
        max(durations_s) <= DEADLINE_S,
        f"expected each download to take at most {DEADLINE_S} s, got {durations_s}",
    )


run_scenario(run_test)
