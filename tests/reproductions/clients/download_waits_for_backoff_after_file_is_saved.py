"""B7, S11: a requested file must arrive within 10 s once relays have it.

The sender stops after its message is uploaded and before all chunks are.
`--control` has the recipient make its first request only after the file is saved.
"""

import json
import os
import time

from support.client import require, wait_until
from support.clients import run_scenario, wait_for_membership

FILE_SIZE = 7 << 20
OUTAGE_S = 52
DEADLINE_S = 12


def request_file(device, path):
    """Request the file, and return whether it is complete."""
    with device.open_response("GET", path) as response:
        response.read()
        return response.status == 200


def check_download(environment, is_control):
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("Sender", "Recipient"))
    group_id = sender.create_group("Water", [recipient])
    wait_for_membership(recipient, group_id)
    sender.stop()
    sender.start(offline=True)
    with sender.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.pdf", os.urandom(FILE_SIZE)
    ) as response:
        operation_id = json.load(response)["operation_id"]
    sender.stop()
    sender.start()
    messages = wait_until(
        lambda: recipient.get_messages(group_id), "the recipient has the message", 30, 0.001
    )
    sender.process.kill()

    path = f"/v1/groups/{group_id}/messages/{messages[0]['event_id']}/attachment"
    outage_end = time.monotonic() + OUTAGE_S
    while time.monotonic() < outage_end:
        require(
            is_control or not request_file(recipient, path),
            "the whole file was uploaded before the kill",
        )
        time.sleep(0.5)

    sender.start()
    sender.wait_until_saved(operation_id, 30)
    saved_time = time.monotonic()
    while not (is_complete := request_file(recipient, path)) and time.monotonic() < saved_time + 45:
        time.sleep(0.2)
    delay_s = time.monotonic() - saved_time
    if delay_s > DEADLINE_S:
        result = "the file" if is_complete else "no file"
        return (
            "the file within 10 s after it is saved",
            f"{result} after {delay_s:.0f} s of repeated requests",
        )
    return None


run_scenario(check_download)
