"""An edited draft that is cleared keeps its exclusions, which refuse every later composition."""

from support.client import Environment, HttpError
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    operation_id = amina.start(offline=True).send_message(group_id, "Earlier draft")
    amina.add_members(group_id, [dana])
    if not is_control:
        amina.request_json("POST", f"/v1/operations/{operation_id}/edit", {})
    path = f"/v1/groups/{group_id}/composition"
    amina.request_json("PUT", path, {"text": ""})
    amina.stop()
    amina.start()
    wait_for_membership(dana, group_id)
    amina.request_json("PUT", path, {"text": "Welcome, Dana"})
    try:
        amina.request_json("POST", f"{path}/send", {"text": "Welcome, Dana"})
    except HttpError as error:
        return "the new message is accepted", f"status {error.status}: {error.body.decode()}"
    return None


run_scenario(reproduce)
