"""An export of a copied store omits its queued messages, and no output mentions them."""

import shutil
import time

from support.client import Environment, require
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
WARNING_WORDS = ("queued", "outbox", "not sent", "draft", "warning")


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    run_json_command(amina, "send", "Water", TEXT, "--urgent")
    if not is_control:
        # Equivalent to `mv` to another file system.
        original_directory = amina.data_directory
        amina.data_directory = environment.allocate_path("moved")
        shutil.copytree(original_directory, amina.data_directory)
        shutil.rmtree(original_directory)
    export_path = environment.allocate_path("export")
    result = run_command(amina, "export", str(export_path))
    require(result.returncode == 0, f"hoska export failed: {result.stderr}")
    run_json_command(bao, "import", str(export_path))
    time.sleep(2)
    output = result.stdout + result.stderr
    if TEXT in get_texts(bao, group_id) or any(word in output.lower() for word in WARNING_WORDS):
        return None
    wait_until_uploaded(amina.start())
    for arguments in (["status"], ["group", "list"], ["read", "Water"]):
        result = run_command(amina, *arguments)
        output += result.stdout + result.stderr
    return "the message in the export, or a warning", f"neither; all output: {output!r}"


run_scenario(reproduce)
