"""A send behind a queued leave is accepted without a warning, although it can only fail."""

import time

from support.client import Environment
from support.clients import (
    Violation,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "The bridge is closed"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    bao.stop()
    bao.start(offline=True).send_message(group_id, "Goodbye")
    if not is_control:
        run_json_command(bao, "group", "leave", "Water")
    result = run_command(bao, "send", "Water", TEXT, "--urgent")
    if result.returncode != 0 or "leave" in result.stdout + result.stderr:
        return None
    bao.stop()
    wait_until_uploaded(bao.start())
    time.sleep(3)
    if TEXT in get_texts(amina, group_id):
        return None
    status = run_command(bao, "status")
    return (
        "a delivery, a refusal or a warning",
        f"{result.stdout!r}, never delivered; status: {status.stdout + status.stderr!r}",
    )


run_scenario(reproduce)
