#!/usr/bin/env python3
"""A file that the recipient opens before it is uploaded stays at status 202 long after it is saved.
Requires root.

With --control, the recipient first requests the file after it is saved.
"""

import json
import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

OUTAGE_S = 50


def run_download(environment, is_control):
    network = Network(environment)
    recipient, sender = (network.create_device(name).start() for name in ("recipient", "sender"))
    group_id = recipient.create_group("group", [sender])
    wait_until(lambda: group_id in sender.get_group_names(), "the sender has joined")
    time.sleep(1)
    sender.host.set_rate(250)
    content = os.urandom(1 << 20)
    with sender.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.bin&text=map", content
    ) as response:
        operation_id = json.loads(response.read())["operation_id"]
    event_id = wait_until(
        lambda: recipient.get_messages(group_id), "the recipient shows the message"
    )[0]["event_id"]

    def is_downloaded():
        with recipient.open_response(
            "GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        ) as response:
            return response.read() == content

    # The sender is offline during its upload. The recipient repeats its request, as api.md tells it
    # to.
    sender.stop()
    sender.host.set_rate(None)
    deadline = time.monotonic() + OUTAGE_S
    while time.monotonic() < deadline:
        if not is_control:
            is_downloaded()
        time.sleep(0.5)
    sender.start()
    sender.wait_until_saved(operation_id, 30)
    saved_time = time.monotonic()
    while not is_downloaded() and time.monotonic() < saved_time + 50:
        time.sleep(0.5)
    delay_s = time.monotonic() - saved_time
    return (
        "download within 10 s of saved",
        f"download {'within 10 s of' if delay_s <= 10 else f'{delay_s:.0f} s after'} saved",
    )


run_scenario(run_download)
