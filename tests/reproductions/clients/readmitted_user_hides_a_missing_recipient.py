"""C14, A23: `hoska read` must name every member who lacks an urgent message.

`--control` omits the readmission.
"""

import time

from support.client import require, wait_until
from support.clients import (
    drop_user,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts


def check_missing_recipient(environment, is_control):
    cluster = environment.start_cluster()
    names = ("Admin", "Granter", "Dropped", "Absent")
    admin, granter, dropped_user, absent_member = (
        cluster.create_device(name).start() for name in names
    )
    group_id = admin.create_group("Water", [granter, absent_member])
    for device in (granter, absent_member):
        wait_for_membership(device, group_id)
    drop_user(admin, granter, dropped_user, group_id)
    absent_member.stop()

    event_id = run_json_command(admin, "send", "Water", "Evacuate", "--urgent", "--wait")[
        "event_id"
    ]
    if not is_control:
        run_json_command(admin, "group", "readmit", "Water", "Dropped")
        wait_until(
            lambda: "Evacuate" in get_texts(dropped_user, group_id),
            "the readmitted user has the message",
            20,
        )
        wait_until_uploaded(dropped_user)
    time.sleep(3)

    result = run_command(admin, "read", "Water")
    require(result.returncode == 0, f"hoska read exited with {result.returncode}: {result.stderr}")
    message = admin.request_json("GET", f"/v1/groups/{group_id}/messages/{event_id}")
    acknowledgment_count, recipient_count = (
        len(message["acknowledged_by"]),
        message["recipient_count"],
    )
    is_named = "Absent" in result.stdout
    if is_named and acknowledgment_count < recipient_count:
        return None
    return (
        "`read` names the member Absent, and there are fewer acknowledgments than recipients",
        f"named: {is_named}, {acknowledgment_count} of {recipient_count} acknowledged",
    )


run_scenario(check_missing_recipient)
