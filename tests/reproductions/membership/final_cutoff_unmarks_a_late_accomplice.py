#!/usr/bin/env python3
"""A final cutoff unmarks the message of a user whom a removed admin added after its removal.

Two relays are down while the creator removes an admin. 15 s later the admin adds an accomplice
offline, and a member imports the accomplice's urgent message. Then the relays return.
With --control, they return before the addition.
"""

import time

from support.client import Cluster, require, wait_until
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)

TEXT = "written by the accomplice"


def run_removal(cluster: Cluster) -> tuple[object, object]:
    names = ("creator", "admin", "accomplice", "member")
    creator, admin, accomplice, member = (create_user(cluster, name).start() for name in names)
    group_id = creator.create_group("group", [member])
    creator.add_members(group_id, [admin], role="admin")
    wait_for_membership([admin, member], group_id)
    send_saved(admin, group_id, "first")
    wait_for_text([creator, member], group_id, "first")
    wait_for_uploads(creator)
    for device in (admin, accomplice):
        restart_device(device, offline=True)

    def restart_relays() -> None:
        for relay in cluster.relays[:2]:
            relay.restart()

    for relay in cluster.relays[:2]:
        relay.process.kill()
    time.sleep(8)
    creator.remove_member(group_id, admin.user_id)
    if IS_CONTROL:
        restart_relays()
    time.sleep(15)

    admin.add_members(group_id, [accomplice])
    accomplice.import_lines(admin.export_lines())
    wait_for_membership([accomplice], group_id)
    accomplice.send_message(group_id, TEXT, is_urgent=True)
    member.import_lines(accomplice.export_lines())
    for device in (creator, member):
        wait_until(lambda: get_marks(device, group_id).get(TEXT), "the message is marked", 20)
    if not IS_CONTROL:
        restart_relays()

    poll_until(lambda: not get_marks(member, group_id)[TEXT], 25)
    require(accomplice.user_id not in member.get_member_roles(group_id), "the grant was ratified")
    return {"after_removal": True}, {"after_removal": get_marks(member, group_id)[TEXT]}


run_scenario(run_removal)
