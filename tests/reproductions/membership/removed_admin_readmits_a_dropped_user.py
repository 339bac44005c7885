"""A removed admin's stale readmission gives a dropped user the messages sent after that removal."""

import time

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL, get_group
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def upload_export(forwarder: Device, device: Device) -> None:
    forwarder.import_lines(device.export_lines())
    time.sleep(1)
    wait_until(lambda: not forwarder.get_status()["unsaved_imports"], "the import is saved", 30)


def reproduce(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "first", "second", "joiner", "forwarder")
    alice, first, second, joiner, forwarder = (create_user(cluster, name).start() for name in names)
    group_id = alice.create_group("group", [])
    alice.add_members(group_id, [first, second], role="admin")
    wait_for_membership([first, second], group_id)
    restart_device(first, offline=True)
    alice.remove_member(group_id, first.user_id)
    # The cutoff becomes final, so that nobody ratifies the grant.
    time.sleep(5)
    first.add_members(group_id, [joiner])
    upload_export(forwarder, first)
    wait_until(lambda: get_group(second, group_id)["dropped_users"], "joiner is dropped")
    wait_for_uploads(alice, second)

    restart_device(alice, offline=True)
    restart_device(second, offline=True)
    alice.remove_member(group_id, second.user_id)
    alice.send_message(group_id, "secret")
    upload_export(forwarder, alice)
    if not IS_CONTROL:
        body = {"user_ids": [joiner.user_id]}
        second.request_json("POST", f"/v1/groups/{group_id}/readmit", body)
    upload_export(forwarder, second)
    restart_device(alice)

    def is_read() -> bool:
        return group_id in joiner.get_group_names() and "secret" in get_marks(joiner, group_id)

    return False, poll_until(is_read, 12)


run_scenario(reproduce)
