"""After its admin leaves a group, a roster adds the people who were removed from that group."""

import time

from support.client import wait_until
from support.clients import (
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "The safe house is at 14 River Road"


def check_roster(environment, is_control):
    cluster = environment.start_cluster()
    amina, bao, eve = (cluster.create_device(name).start() for name in ("Amina", "Bao", "Eve"))
    roster = environment.root / "volunteers.csv"
    rows = [f"{device.name},{get_contact(device)}\n" for device in (bao, eve)]
    roster.write_text("Name,Contact\n" + "".join(rows))
    group_id = run_json_command(amina, "group", "create", "Water", "--roster", str(roster))[
        "group_id"
    ]
    wait_for_membership(eve, group_id)
    run_json_command(amina, "group", "remove-everywhere", "Eve")
    wait_until_uploaded(amina)
    if is_control:
        run_json_command(amina, "group", "close", "Water")
    else:
        run_json_command(amina, "group", "leave", "Water", "--close")
        wait_for_membership(amina, group_id, "removed")

    arguments = ("Shelter", "--predecessor", "Water", "--roster", str(roster))
    group = run_json_command(amina, "group", "create", *arguments)
    group_id = group["group_id"]
    run_json_command(amina, "send", "Shelter", TEXT, "--wait")
    wait_for_membership(bao, group_id)
    wait_until(lambda: get_texts(bao, group_id), "Bao has the message", 20)
    time.sleep(2)
    if group_id not in eve.get_group_names():
        return None
    status = next(person["status"] for person in group["people"] if person["name"] == "Eve")
    got = f"Eve has the status {status!r} and reads {get_texts(eve, group_id)}"
    return "Eve is left out as previously removed", got


run_scenario(check_roster)
