"""A removal only cancels a queued addition, although another admin has added the user too."""

import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

SECRET = "The depot code is 4711"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao, dana = (cluster.create_device(name).start() for name in ("Amina", "Bao", "Dana"))
    group_id = amina.create_group("Water", [])
    amina.add_members(group_id, [bao], role="admin")
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    amina.start(offline=True)

    run_json_command(amina, "group", "add", "Water", get_contact(dana))
    # Dana is still no member, so she asks the other admin.
    bao.add_members(group_id, [dana])
    wait_for_membership(dana, group_id)
    wait_until_uploaded(bao)
    if is_control:
        # This seals the addition. Nobody imports the lines.
        amina.export_lines()
    if run_command(amina, "group", "remove", "Water", "Dana").returncode != 0:
        return None
    operation_id = amina.send_message(group_id, SECRET)

    amina.stop()
    amina.start().wait_until_saved(operation_id, 20)
    wait_until(lambda: SECRET in get_texts(bao, group_id), "Bao has the message", 20)
    time.sleep(3)
    if SECRET in get_texts(dana, group_id):
        return "Dana is removed", f"Dana is a member and reads {SECRET!r}"
    return None


run_scenario(reproduce)
