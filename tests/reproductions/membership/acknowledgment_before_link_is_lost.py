#!/usr/bin/env python3
"""The sender discards an acknowledgment that it processes before the key event that admits the
acknowledging device.

With --control, the sender stays connected and so has that key event first.
"""

from support.client import Cluster
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    poll_until,
    recover_user,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_acknowledgment(cluster: Cluster) -> tuple[object, object]:
    sender, lost_phone, member = (
        create_user(cluster, name).start() for name in ("sender", "recipient", "member")
    )
    group_id = sender.create_group("group", [lost_phone, member])
    wait_for_membership([lost_phone, member], group_id)
    lost_phone.stop()
    event_id = send_saved(sender, group_id, "evacuate", urgent=True)
    wait_for_text([member], group_id, "evacuate")
    wait_for_uploads(sender)
    if not IS_CONTROL:
        sender.stop()

    new_phone = recover_user(cluster, lost_phone, "new-phone").start()
    wait_for_membership([new_phone], group_id, timeout_s=30)
    wait_for_text([new_phone], group_id, "evacuate", 30)
    wait_for_uploads(new_phone)
    if not IS_CONTROL:
        sender.start()

    def is_acknowledged() -> bool:
        recipients = sender.request_json(
            "GET", f"/v1/groups/{group_id}/messages/{event_id}/receipts"
        )["recipients"]
        return next(
            entry["is_acknowledged"]
            for entry in recipients
            if entry["user_id"] == lost_phone.user_id
        )

    return {"is_acknowledged": True}, {"is_acknowledged": poll_until(is_acknowledged, 20)}


run_scenario(run_acknowledgment)
