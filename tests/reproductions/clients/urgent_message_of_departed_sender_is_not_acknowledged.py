"""C14: a recipient must acknowledge an urgent message that it applies after the sender has left.

`--control` omits the leave.
"""

import time

from support.client import require, wait_until
from support.clients import run_scenario, wait_for_membership, wait_until_uploaded

DELIVERY_TIMEOUT_S = 15


def check_receipt(environment, is_control):
    cluster = environment.start_cluster()
    admin, sender, recipient = (
        cluster.create_device(name).start() for name in ("Admin", "Sender", "Recipient")
    )
    recipient_id = recipient.get_user_id()
    group_id = admin.create_group("Water", [sender, recipient])
    for device in (sender, recipient):
        wait_for_membership(device, group_id)
    recipient.stop()

    path = f"/v1/groups/{group_id}/messages"
    operation_id = sender.request_json("POST", path, {"text": "Take over", "urgent": True})[
        "operation_id"
    ]
    event_id = sender.wait_until_saved(operation_id)["event_id"]
    if not is_control:
        sender.remove_member(group_id, sender.get_user_id())
        wait_for_membership(sender, group_id, "removed")
        wait_until_uploaded(sender)

    recipient.start()
    messages = wait_until(
        lambda: recipient.get_messages(group_id), "the recipient has the message", 20
    )
    require(not messages[0]["after_removal"], "the message is marked after_removal")
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        recipients = sender.request_json("GET", f"{path}/{event_id}/receipts")["recipients"]
        if any(
            entry["user_id"] == recipient_id and entry["is_acknowledged"] for entry in recipients
        ):
            return None
        time.sleep(0.2)
    return (
        "is_acknowledged is true for the recipient, whose device shows the message",
        f"is_acknowledged is false after {DELIVERY_TIMEOUT_S} s",
    )


run_scenario(check_receipt)
