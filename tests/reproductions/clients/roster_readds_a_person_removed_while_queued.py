"""A second roster import adds a person whom the admin has removed since the first, queued one."""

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

SECRET = "The depot code is 4711"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    names = ("Amina", "Bao", "Carlos", "Mallory")
    amina, bao, carlos, mallory = (cluster.create_device(name).start() for name in names)
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    amina.start(offline=not is_control)

    roster_path = environment.root / "roster.csv"
    rows = [f"{device.name},{get_contact(device)}\n" for device in (bao, mallory, carlos)]
    roster_path.write_text("Name,Contact\n" + "".join(rows[:2]))
    run_json_command(amina, "group", "add", "Water", "--roster", str(roster_path))
    run_json_command(amina, "group", "remove", "Water", "Mallory")
    roster_path.write_text("Name,Contact\n" + "".join(rows))
    report = run_json_command(amina, "group", "add", "Water", "--roster", str(roster_path))
    statuses = {person["name"]: person["status"] for person in report["people"]}

    amina.stop()
    amina.start().wait_until_saved(amina.send_message(group_id, SECRET), 20)
    wait_for_membership(carlos, group_id)
    wait_until(lambda: SECRET in get_texts(carlos, group_id), "Carlos has the message", 20)
    time.sleep(3)
    if group_id in mallory.get_group_names() and SECRET in get_texts(mallory, group_id):
        return "Mallory needs --readmit", f"statuses {statuses}; Mallory reads {SECRET!r}"
    return None


run_scenario(reproduce)
