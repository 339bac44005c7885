"""A restored store says that changes have failed which the original has made."""

import shutil
import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    get_group,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    run_json_command(amina, "group", "add", group_id, get_contact(dana))
    run_json_command(amina, "group", "rename", group_id, "North")
    copy_directory = environment.allocate_path("copy")
    if not is_control:
        shutil.copytree(amina.data_directory, copy_directory)
    wait_until_uploaded(amina.start())
    wait_for_membership(dana, group_id)
    amina.stop()
    if is_control:
        shutil.copytree(amina.data_directory, copy_directory)
    amina.data_directory = copy_directory
    amina.start()
    wait_until(lambda: get_group(amina, group_id)["name"] == "North", "the copy has synced", 20)
    time.sleep(5)
    output = run_command(amina, "group", "show", group_id).stdout
    failures = [line.strip() for line in output.splitlines() if "FAILED" in line]
    return ("no failure, because both changes were made", str(failures)) if failures else None


run_scenario(reproduce)
