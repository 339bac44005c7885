"""A `PUT` without `excluded_user_ids` counts as having listed a user who was added during an edit.

With --control, that `PUT` is left out.
"""

import time

from support.client import Environment, HttpError
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    operation_id = amina.start(offline=True).send_message(group_id, "Secret")
    edited = amina.request_json("POST", f"/v1/operations/{operation_id}/edit", {})
    amina.add_members(group_id, [dana])
    path = f"/v1/groups/{group_id}/composition"
    if not is_control:
        amina.request_json("PUT", path, {"text": "Secret!"})
    request = {"text": "Secret!", "excluded_user_ids": edited["excluded_user_ids"]}
    try:
        amina.request_json("POST", f"{path}/send", request)
    except HttpError as error:
        if error.status != 403:
            raise
    amina.stop()
    amina.start()
    wait_for_membership(dana, group_id)
    wait_until_uploaded(amina)
    time.sleep(3)
    texts = get_texts(dana, group_id)
    return ("the joiner reads nothing", str(texts)) if texts else None


run_scenario(reproduce)
