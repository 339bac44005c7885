"""A copy that is made and written back without a start in between is not detected.

With --control, the device restarts once after the copy.
"""

import shutil
import time

from support.client import Environment
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    operation_id = amina.start(offline=True).send_message(group_id, "Cancelled draft")
    copy_directory = environment.allocate_path("copy")
    shutil.copytree(amina.data_directory, copy_directory)
    amina.request_json("DELETE", f"/v1/operations/{operation_id}")
    amina.stop()
    if is_control:
        amina.start(offline=True).stop()
    shutil.copytree(copy_directory, amina.data_directory, dirs_exist_ok=True)
    amina.start()
    time.sleep(6)
    texts = get_texts(bao, group_id)
    return ("no message", str(texts)) if texts else None


run_scenario(reproduce)
