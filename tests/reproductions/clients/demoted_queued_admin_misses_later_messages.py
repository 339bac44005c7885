"""Demoting one user of a queued addition moves its grant behind messages that were sent to it."""

import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "Carlos and Dana: evacuate the depot"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    names = ("Amina", "Carlos", "Dana", "Emil")
    amina, carlos, dana, emil = (cluster.create_device(name).start() for name in names)
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()

    contacts = (get_contact(carlos), get_contact(dana))
    run_json_command(amina, "group", "add", "Water", *contacts, "--admin")
    operation_id = run_json_command(amina, "send", "Water", TEXT, "--urgent")["operation_id"]
    # A queued rename has the same effect.
    run_json_command(amina, "group", "add", "Water", get_contact(emil))
    if not is_control:
        run_json_command(amina, "group", "set-role", "Water", "Dana", "member")

    amina.start().wait_until_saved(operation_id, 20)
    for device in (carlos, dana):
        wait_for_membership(device, group_id)
    wait_until(lambda: TEXT in get_texts(carlos, group_id), "Carlos has the message", 20)
    deadline = time.monotonic() + 12
    while TEXT not in get_texts(dana, group_id):
        if time.monotonic() > deadline:
            message = amina.get_messages(group_id)[0]
            counts = f"{len(message['acknowledged_by'])} of {message['recipient_count']}"
            return (
                "Dana reads the message that was sent after her addition",
                f"she is a member without it, and the sender shows delivery to {counts}",
            )
        time.sleep(0.1)
    return None


run_scenario(reproduce)
