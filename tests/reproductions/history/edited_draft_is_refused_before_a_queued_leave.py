#!/usr/bin/env python3
"""A draft that precedes a queued leave cannot be sent again after an edit. Requires root.

With --control, the draft is edited before the leave is requested.
"""

import time

from support.client import HttpError, require, wait_until
from support.history import Network, run_scenario

ORIGINAL_TEXT, EDITED_TEXT = "The keys are in tent 3", "The keys are in tent 4"


def run_edit(environment, is_control):
    network = Network(environment)
    admin, member = (network.create_device(name).start() for name in ("admin", "member"))
    group_id = admin.create_group("group", [member])
    wait_until(lambda: group_id in member.get_group_names(), "the member has joined")
    member.stop()
    member.start(offline=True)
    operation_id = member.send_message(group_id, ORIGINAL_TEXT)
    if not is_control:
        member.remove_member(group_id, member.get_user_id())
    expected_text = ORIGINAL_TEXT
    try:
        composition = member.request_json("POST", f"/v1/operations/{operation_id}/edit", {})
        expected_text = EDITED_TEXT
        body = {"text": EDITED_TEXT, "excluded_user_ids": composition.get("excluded_user_ids")}
        member.request_json("POST", f"/v1/groups/{group_id}/composition/send", body)
    except HttpError as error:
        print(error)
    if is_control:
        member.remove_member(group_id, member.get_user_id())
    require(member.get_group(group_id)["queued_changes"], "the leave is not queued")
    member.stop()
    member.start()
    wait_until(lambda: len(admin.get_member_roles(group_id)) == 1, "the member has left")
    time.sleep(3)
    return [expected_text], admin.get_texts(group_id)


run_scenario(run_edit)
