#!/usr/bin/env python3
"""A restored device reports a file as saved and deletes its draft, although no relay has the file's
chunks.

Requires root. With --control, the original device finishes its upload before it is lost. With
--second-event, the restored device exports before it connects, which seals the draft again.
"""

import json
import os
import sys
import time

from support.client import wait_until
from support.history import Network, run_scenario

FILE_SIZE = 2 << 20


def run_restore(environment, is_control):
    network = Network(environment)
    recipient, sender = (network.create_device(name).start() for name in ("recipient", "sender"))
    group_id = recipient.create_group("group", [sender])
    wait_until(lambda: group_id in sender.get_group_names(), "the sender has joined")

    # The file is queued without a connection, and a backup is made.
    sender.stop()
    sender.start(offline=True)
    content = os.urandom(FILE_SIZE)
    with sender.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.bin&text=map", content
    ) as response:
        operation_id = json.loads(response.read())["operation_id"]
    backup_directory = environment.allocate_path("backup")
    sender.request_json("POST", "/v1/backup", {"directory": str(backup_directory)})
    sender.stop()

    # The device connects at 250 kbit/s. The message overtakes its chunks, and the device is then
    # lost.
    sender.host.set_rate(100_000 if is_control else 250)
    sender.start()
    wait_until(
        lambda: "map" in recipient.get_texts(group_id), "the recipient shows the message", 30
    )
    if is_control:
        sender.wait_until_saved(operation_id, 30)
    sender.process.kill()
    sender.host.set_rate(None)

    sender.restore_backup(backup_directory, sender.recovery_key)
    if "--second-event" in sys.argv:
        sender.start(offline=True).export_lines()
        sender.stop()
    else:
        recipient.add_members(group_id, [network.create_device("joiner").start()])
    sender.start()
    sender.wait_until_saved(operation_id, 30)

    def download_file():
        results = []
        for message in recipient.get_messages(group_id):
            with recipient.open_response(
                "GET", f"/v1/groups/{group_id}/messages/{message['event_id']}/attachment"
            ) as response:
                body = response.read()
                results.append(
                    "the file"
                    if body == content
                    else f"status {response.status} {body[:80].decode()}"
                )
        return "the file" if "the file" in results else ", ".join(results)

    deadline = time.monotonic() + 30
    while download_file() != "the file" and time.monotonic() < deadline:
        time.sleep(0.5)
    return (
        "operation saved, download returns the file",
        f"operation saved, download returns {download_file()}",
    )


run_scenario(run_restore)
