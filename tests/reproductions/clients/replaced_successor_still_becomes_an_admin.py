"""A second leave replaces the queued one, but not the promotion of its successor."""

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao, dana = (cluster.create_device(name).start() for name in ("Amina", "Bao", "Dana"))
    group_id, amina_id = amina.create_group("Water", [bao, dana]), amina.get_user_id()
    for device in (bao, dana):
        wait_for_membership(device, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    if not is_control:
        run_json_command(amina, "group", "leave", "Water", "--successor", "Bao")
    if run_command(amina, "group", "leave", "Water", "--successor", "Dana").returncode != 0:
        return None
    wait_until_uploaded(amina.start())
    wait_until(lambda: amina_id not in dana.get_member_roles(group_id), "Amina has left", 20)
    if dana.get_member_roles(group_id)[bao.get_user_id()] == "admin":
        result = run_command(dana, "group", "set-role", "Water", "Bao", "member")
        return "only Dana is an admin", f"Bao is one too; Dana demotes him: {result.stderr!r}"
    return None


run_scenario(reproduce)
