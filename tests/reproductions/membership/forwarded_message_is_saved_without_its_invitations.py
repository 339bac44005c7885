#!/usr/bin/env python3
"""The members of a group that was created offline never find its exported message, if the creator
is lost and the forwarding device has uploaded no inbox event.

With --control, it uploads those too.
"""

from __future__ import annotations

import base64
import json

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import create_user, get_marks, poll_until, run_scenario

SEAL_OFFSET = 34
NOTICE_SEAL = 3


def is_inbox_event(line: bytes) -> bool:
    return base64.b64decode(json.loads(line)["envelope"])[SEAL_OFFSET] == NOTICE_SEAL


def run_creation(cluster: Cluster) -> tuple[object, object]:
    creator = create_user(cluster, "creator").start(offline=True)
    forwarder, *members = (create_user(cluster, it).start() for it in ("forwarder", "bob", "carol"))
    group_id = creator.create_group("group", members)
    creator.send_message(group_id, "first")
    lines = [line for line in creator.export_lines() if IS_CONTROL or not is_inbox_event(line)]
    creator.stop()
    forwarder.import_lines(lines)
    wait_until(lambda: not forwarder.get_status()["unsaved_imports"], "the import is saved", 30)

    def list_texts(member: Device) -> list[str]:
        return list(get_marks(member, group_id)) if get_membership(member, group_id) else []

    poll_until(lambda: all(map(list_texts, members)), 10)
    return [["first"]] * 2, [list_texts(member) for member in members]


run_scenario(run_creation, relay_count=8)
