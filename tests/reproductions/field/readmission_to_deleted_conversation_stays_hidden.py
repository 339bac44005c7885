"""A deleted conversation stays hidden if its user is added and removed again while the device is
stopped.

`--control` leaves out the deletion. `--online` keeps the device running, and passes too.
"""

import sys

from support.client import Environment, wait_until
from support.common import IS_CONTROL
from support.field import (
    poll_condition,
    run_cli,
    run_scenario,
    send_saved,
    wait_until_member,
    wait_until_shown,
    wait_until_uploaded,
)

IS_ONLINE = "--online" in sys.argv
NEW_TEXTS = ["The bridge is closed", "Take the north road"]


def run_readmission(environment: Environment):
    cluster = environment.start_cluster()
    admin, member = (cluster.create_device(name).start() for name in ("admin", "member"))
    identity = member.get_identity()
    group_id, other_group_id = (admin.create_group(name, [member]) for name in ("Shift", "Flood"))
    wait_until_member(member, other_group_id)
    send_saved(admin, group_id, "First shift")
    wait_until_shown(member, group_id, "First shift")
    run_cli(member, "group", "leave", "Shift")
    wait_until(
        lambda: identity["user_id"] not in admin.get_member_roles(group_id),
        "the admin has the leave",
    )
    wait_until_uploaded(member)
    if not IS_CONTROL:
        run_cli(member, "storage", "delete-conversation", "Shift")
    if not IS_ONLINE:
        member.stop()

    run_cli(admin, "group", "add", "Shift", identity["contact"])
    send_saved(admin, group_id, NEW_TEXTS[0], urgent=True)
    send_saved(admin, group_id, NEW_TEXTS[1])
    if IS_ONLINE:
        wait_until_member(member, group_id)
    admin.remove_member(group_id, identity["user_id"])
    wait_until_uploaded(admin)
    if not IS_ONLINE:
        member.start()

    def list_shown_texts() -> list[str]:
        output = run_cli(member, "read", group_id, check=False).stdout
        return [text for text in NEW_TEXTS if text in output]

    poll_condition(lambda: list_shown_texts() == NEW_TEXTS, 15)
    send_saved(admin, other_group_id, "Evacuate now", urgent=True)
    wait_until_shown(member, other_group_id, "Evacuate now")
    urgent = run_cli(member, "urgent", check=False)
    print(f"hoska urgent exited with code {urgent.returncode}: {urgent.stderr.strip()}")
    expected = {"is_listed": True, "read": NEW_TEXTS, "urgent_prints_other_group": True}
    actual = {
        "is_listed": group_id in member.get_group_names(),
        "read": list_shown_texts(),
        "urgent_prints_other_group": "Evacuate now" in urgent.stdout,
    }
    return expected, actual


run_scenario(run_readmission)
