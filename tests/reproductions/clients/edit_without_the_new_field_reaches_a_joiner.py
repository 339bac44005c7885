"""A client of the earlier composition API edits a draft, which a later joiner then reads."""

import time

from support.client import Environment, HttpError
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

SECRET = "Do not give Dana the depot key"
EARLIER_FIELDS = ("parent", "urgent", "location")


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    operation_id = amina.start(offline=True).send_message(group_id, SECRET + "y")
    amina.add_members(group_id, [dana])
    composition = amina.request_json("POST", f"/v1/operations/{operation_id}/edit", {})
    body = composition if is_control else {name: composition[name] for name in EARLIER_FIELDS}
    try:
        amina.request_json(
            "POST", f"/v1/groups/{group_id}/composition/send", {**body, "text": SECRET}
        )
    except HttpError:
        return None
    amina.stop()
    wait_until_uploaded(amina.start())
    wait_for_membership(dana, group_id)
    time.sleep(3)
    if SECRET in get_texts(dana, group_id):
        return "the edited draft stays ahead of the addition", f"Dana reads {SECRET!r}"
    return None


run_scenario(reproduce)
