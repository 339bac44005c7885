#!/usr/bin/env python3
"""While a device downloads one file over a slow link, urgent messages reach it late.

Requires root. Each recipient has 100 kbit/s in each direction and opens a file of 1 MiB. Urgent
messages are then sent to it in another group. With --control, it does not open the file.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import wait_until
from support.history import Network, run_scenario

LINK_KILOBITS_PER_S = 100
FILE_SIZE = 1 << 20
RECIPIENT_COUNT = 4
SEND_DELAYS_S = (3, 8, 13, 18, 23)
DEADLINE_S = 10
OBSERVATION_S = 60


def run_download(environment, is_control):
    network = Network(environment)
    coordinator = network.create_device("coordinator").start()
    recipients = [
        network.create_device(f"recipient{index}").start() for index in range(RECIPIENT_COUNT)
    ]
    file_group_id = coordinator.create_group("maps", recipients)
    quiet_group_ids = [coordinator.create_group("quiet", [recipient]) for recipient in recipients]
    path = f"/v1/groups/{file_group_id}/files?name=map.bin&text=map"
    with coordinator.open_response("POST", path, os.urandom(FILE_SIZE)) as response:
        operation_id = json.loads(response.read())["operation_id"]
    event_id = coordinator.wait_until_saved(operation_id, 30)["event_id"]
    wait_until(
        lambda: all(
            len(recipient.get_group_names()) == 2 and recipient.get_texts(file_group_id)
            for recipient in recipients
        ),
        "all have joined",
        30,
    )
    for recipient in recipients:
        recipient.host.set_rate(LINK_KILOBITS_PER_S)
    time.sleep(3)
    if not is_control:
        for recipient in recipients:
            recipient.request_json(
                "GET", f"/v1/groups/{file_group_id}/messages/{event_id}/attachment"
            )

    def measure_delivery(recipient, group_id, send_delay_s):
        time.sleep(send_delay_s)
        text, start_time = f"urgent after {send_delay_s} s", time.monotonic()
        coordinator.send_message(group_id, text, urgent=True)
        while text not in recipient.get_texts(group_id):
            if time.monotonic() > start_time + OBSERVATION_S:
                break
            time.sleep(0.3)
        return round(time.monotonic() - start_time, 1)

    with ThreadPoolExecutor(RECIPIENT_COUNT * len(SEND_DELAYS_S)) as executor:
        futures = [
            executor.submit(measure_delivery, recipient, group_id, send_delay_s)
            for recipient, group_id in zip(recipients, quiet_group_ids, strict=True)
            for send_delay_s in SEND_DELAYS_S
        ]
    delays = [future.result() for future in futures]
    print(f"delays in seconds, observed up to {OBSERVATION_S}: {delays}")
    late_count = sum(delay > DEADLINE_S for delay in delays)
    return tuple(
        f"{count} of {len(delays)} urgent messages take over {DEADLINE_S} s"
        for count in (0, late_count)
    )


run_scenario(run_download)
