"""An offline device shows no trace of a message that its removed author has made it erase."""

import time

from support.client import Environment, wait_until
from support.clients import Violation, run_scenario, wait_for_membership
from support.common import poll_until

ERASURE_DELAY_S = 8


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    creator, author, reader = (
        cluster.create_device(name).start() for name in ("Creator", "Author", "Reader")
    )
    group_id, author_id = creator.create_group("Water", [author, reader]), author.get_user_id()
    group_path = f"/v1/groups/{group_id}"
    for device in (author, reader):
        wait_for_membership(device, group_id)
    operation_id = author.send_message(group_id, "The bridge is closed", urgent=True)
    event_id = author.wait_until_saved(operation_id)["event_id"]
    for device in (creator, reader):
        wait_until(lambda: device.get_messages(group_id), f"{device.name} has the message", 20)
    creator.stop()
    creator.start(offline=True).remove_member(group_id, author_id)
    removal_lines = creator.export_lines()
    if not is_control:
        author.request_json("POST", f"{group_path}/messages/{event_id}/retract")
        wait_until(lambda: reader.get_messages(group_id)[0]["text"] is None, "retracted", 20)
        time.sleep(ERASURE_DELAY_S)
    reader.stop()
    reader.start(offline=True).import_lines(removal_lines)
    wait_until(lambda: author_id not in reader.get_member_roles(group_id), "removed", 20)
    if poll_until(lambda: reader.get_messages(group_id), 5):
        return None
    return "the message, or a row that stands for it", "the conversation is empty"


run_scenario(reproduce)
