"""A restored device reports its delivered urgent message as not delivered.

`--control` makes the backup after the group's creation and the send, and before the acknowledgment.
"""

from support.client import Environment, wait_until
from support.common import IS_CONTROL
from support.field import (
    create_backup,
    create_user,
    poll_condition,
    restore_backup,
    run_cli,
    run_scenario,
    send_saved,
    wait_until_shown,
)


def run_restore(environment: Environment):
    cluster = environment.start_cluster()
    sender, recovery_key = create_user(cluster, "sender")
    sender.start()
    recipient = cluster.create_device("recipient").start()
    contact = recipient.get_identity()["contact"]
    recipient.stop()
    backup_directory = create_backup(sender)
    group_id = sender.request_json("POST", "/v1/groups", {"name": "Water", "contacts": [contact]})[
        "group_id"
    ]
    event_id = send_saved(sender, group_id, "Evacuate now", urgent=True)
    if IS_CONTROL:
        backup_directory = create_backup(sender)
    recipient.start()

    def count_acknowledgments(device) -> int:
        return len(
            device.request_json("GET", f"/v1/groups/{group_id}/messages/{event_id}")[
                "acknowledged_by"
            ]
        )

    wait_until(
        lambda: count_acknowledgments(sender) == 1, "the original device has the acknowledgment", 20
    )
    sender.stop()
    restored = restore_backup(environment, backup_directory, recovery_key).start()
    wait_until_shown(restored, group_id, "Evacuate now")
    poll_condition(lambda: count_acknowledgments(restored) == 1, 30)
    print(run_cli(restored, "read", "Water").stdout, end="")
    return {"acknowledgment_count": 1}, {"acknowledgment_count": count_acknowledgments(restored)}


run_scenario(run_restore)
