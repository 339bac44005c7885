"""An admin may demote itself while its rename is queued, which makes the rename fail later."""

from support.client import Environment
from support.clients import (
    Violation,
    get_group,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id = amina.create_group("Water", [])
    amina.add_members(group_id, [bao], role="admin")
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    bao.stop()
    run_json_command(bao, "group", "rename", group_id, "Water North")
    if not is_control:
        # A refusal is correct too.
        run_command(bao, "group", "set-role", group_id, "Bao", "member")
    wait_until_uploaded(bao.start())
    group = get_group(bao, group_id)
    if group["name"] != "Water North":
        return "the rename that preceded the demotion is made", str(group["queued_rename"])
    return None


run_scenario(reproduce)
