"""B7, S11: saved files that are requested together must not arrive far later than if requested in
turn.

`--control` requests each file only when the previous one is complete.
"""

import json
import os
import time

from support.client import wait_until
from support.clients import run_scenario, wait_for_membership

FILE_COUNT = 16
FILE_SIZE = 3 << 20
DEADLINE_S = 15


def request_file(device, path):
    """Request the file, and return whether it is complete."""
    with device.open_response("GET", path) as response:
        response.read()
        return response.status == 200


def check_downloads(environment, is_control):
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("Sender", "Recipient"))
    group_id = sender.create_group("Water", [recipient])
    wait_for_membership(recipient, group_id)
    paths = []
    for _ in range(FILE_COUNT):
        with sender.open_response(
            "POST", f"/v1/groups/{group_id}/files?name=scan", b"x" + os.urandom(FILE_SIZE)
        ) as response:
            operation_id = json.load(response)["operation_id"]
        event_id = sender.wait_until_saved(operation_id, 30)["event_id"]
        paths.append(f"/v1/groups/{group_id}/messages/{event_id}/attachment")
    wait_until(
        lambda: len(recipient.get_messages(group_id)) == FILE_COUNT,
        "the recipient has all messages",
        20,
    )

    recipient.stop()
    recipient.start(offline=True)
    if not is_control:
        for path in paths:
            request_file(recipient, path)
    recipient.stop()
    recipient.start()
    start_time = time.monotonic()
    for path in paths:
        wait_until(lambda: request_file(recipient, path), "the file is complete", 90, 0.1)
    delay_s = time.monotonic() - start_time
    print(f"{FILE_COUNT} files took {delay_s:.1f} s")
    if delay_s > DEADLINE_S:
        return f"{FILE_COUNT} files of 3 MiB within {DEADLINE_S} s on loopback", f"{delay_s:.0f} s"
    return None


run_scenario(check_downloads)
