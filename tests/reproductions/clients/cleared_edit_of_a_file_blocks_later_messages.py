"""An edited file draft whose caption is cleared before its file keeps its exclusions."""

from support.client import Environment, HttpError
from support.clients import (
    Violation,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    amina.start(offline=True)
    file_path = environment.root / "list.txt"
    file_path.write_text("Supplies")
    operation = run_json_command(amina, "send", "Water", "Caption", "--file", str(file_path))
    amina.add_members(group_id, [dana])
    edited = amina.request_json("POST", f"/v1/operations/{operation['operation_id']}/edit", {})
    path = f"/v1/groups/{group_id}/composition"
    requests = [
        ("PUT", path, {"text": ""}),
        ("DELETE", f"{path}/files/{edited['files'][0]['file_id']}", None),
    ]
    for request in reversed(requests) if is_control else requests:
        amina.request_json(*request)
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
