"""A restored addition that the original has made is shown as failed once its user is removed."""

import shutil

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
    amina, bao, dana = (cluster.create_device(name).start() for name in ("Amina", "Bao", "Dana"))
    group_id, dana_id = amina.create_group("Water", []), dana.get_user_id()
    amina.add_members(group_id, [bao], role="admin")
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    run_json_command(amina, "group", "add", group_id, get_contact(dana))
    copy_directory = environment.allocate_path("copy")
    shutil.copytree(amina.data_directory, copy_directory)
    amina.start()
    wait_for_membership(dana, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    amina.data_directory = copy_directory
    amina.start()
    wait_until(lambda: dana_id in amina.get_member_roles(group_id), "the copy lists Dana", 20)
    if not is_control:
        bao.remove_member(group_id, dana_id)
        wait_until(lambda: dana_id not in amina.get_member_roles(group_id), "Dana is removed", 20)
    if not get_group(amina, group_id)["queued_changes"]:
        return None
    result = run_command(amina, "group", "show", group_id)
    lines = (result.stdout + result.stderr).splitlines()
    failures = [line.strip() for line in lines if "FAILED" in line or "WARNING" in line]
    return "no failure, because the addition was made", str(failures)


run_scenario(reproduce)
