"""The call that cancelled a queued addition in f0017b5 now removes a member, with no upgrade step.

With --control, the program uses the new route. An upgrade step that names that route is a fix too.
"""

import time
from pathlib import Path

from support.client import Environment
from support.clients import (
    Violation,
    get_group,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def has_upgrade_step() -> bool:
    release = Path("CHANGELOG.md").read_text().partition("## 0.2.0\n")[2]
    section = release.partition("### Upgrading")[2].partition("\n#")[0]
    return "queued-changes/" in section or "cancel-addition" in section


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao, dana = (cluster.create_device(name).start() for name in ("Amina", "Bao", "Dana"))
    group_id = amina.create_group("Water", [])
    amina.add_members(group_id, [bao], role="admin")
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    amina.start(offline=True).send_message(group_id, "Draft")
    amina.add_members(group_id, [dana])
    collection = "queued-changes" if is_control else "members"
    amina.request_json("DELETE", f"/v1/groups/{group_id}/{collection}/{dana.get_user_id()}")
    amina.stop()
    bao.add_members(group_id, [dana])
    wait_for_membership(dana, group_id)
    wait_until_uploaded(bao)
    wait_until_uploaded(amina.start())
    time.sleep(3)
    membership = get_group(dana, group_id)["membership"]
    if membership != "member" and not has_upgrade_step():
        return "Dana stays a member, or an upgrade step", f"membership {membership}, and no step"
    return None


run_scenario(reproduce)
