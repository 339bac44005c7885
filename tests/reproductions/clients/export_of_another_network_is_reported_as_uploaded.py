"""A courier of another network reports an export as uploaded, and no member can ever get it."""

import time

from support.client import require
from support.clients import (
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "We need insulin for 12"
UPLOAD_TIMEOUT_S = 45
DELIVERY_TIMEOUT_S = 12


def check_import(environment, is_control):
    cluster, other_cluster = environment.start_cluster(), environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    courier = (cluster if is_control else other_cluster).create_device("Courier").start()
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    path = str(environment.root / "monday.ndjson")
    run_json_command(amina, "send", "Water", TEXT)
    run_json_command(amina, "export", path)

    result = run_command(courier, "import", path)
    if result.returncode == 2 and not is_control:
        return None
    require(result.returncode == 0, f"hoska import exited with {result.returncode}")
    deadline = time.monotonic() + UPLOAD_TIMEOUT_S
    while courier.get_status()["unsaved_imports"] > 0:
        if time.monotonic() > deadline:
            require(not is_control, "the courier has not uploaded the file")
            return None
        time.sleep(0.2)
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while TEXT not in get_texts(bao, group_id):
        if time.monotonic() > deadline:
            got = "exit code 0 and unsaved_imports 0, and the connected Bao lacks the message"
            return "a defect, or unsaved_imports above 0", got
        time.sleep(0.2)
    return None


run_scenario(check_import)
