#!/usr/bin/env python3
"""An urgent message is never acknowledged if its recipient reads it on a device that is newer than
the sender's last sync.

Requires root. With --control, the sender stays connected.
"""

import time

from support.client import wait_until
from support.history import Network, run_scenario


def run_acknowledgment(environment, is_control):
    network = Network(environment)
    sender, member, phone = (
        network.create_device(name).start() for name in ("sender", "member", "recipient")
    )
    recipient_id = phone.get_user_id()
    group_id = sender.create_group("group", [member, phone])
    wait_until(
        lambda: all(group_id in device.get_group_names() for device in (member, phone)),
        "all have joined",
    )
    phone.process.kill()
    event_id = sender.wait_until_saved(
        sender.send_message(group_id, "urgent message", urgent=True)
    )["event_id"]
    if not is_control:
        sender.stop()
    new_phone = network.create_device("recipient", recovery_key=phone.recovery_key).start()
    wait_until(
        lambda: "urgent message" in new_phone.get_texts(group_id),
        "the recipient shows the message",
        30,
    )
    wait_until(lambda: new_phone.get_status()["unsaved"] == 0, "the acknowledgment is saved")
    if not is_control:
        sender.start()

    def is_acknowledged():
        recipients = sender.request_json(
            "GET", f"/v1/groups/{group_id}/messages/{event_id}/receipts"
        )["recipients"]
        return next(
            item["is_acknowledged"] for item in recipients if item["user_id"] == recipient_id
        )

    deadline = time.monotonic() + 20
    while not is_acknowledged() and time.monotonic() < deadline:
        time.sleep(0.2)
    return "is_acknowledged=True", f"is_acknowledged={is_acknowledged()}"


run_scenario(run_acknowledgment)
