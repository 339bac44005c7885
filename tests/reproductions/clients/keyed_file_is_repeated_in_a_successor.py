"""`send --idempotency-key` repeats a file or a position after the peer has created a successor.

With --control, the peer creates no successor.
"""

from support.client import Environment
from support.clients import (
    Violation,
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    body = {"name": "March", "direct": True, "contacts": [get_contact(amina)]}
    predecessor_id = bao.request_json("POST", "/v1/groups", body)["group_id"]
    wait_for_membership(amina, predecessor_id)
    path = environment.root / "order.txt"
    path.write_text("40 tents")
    options = {"file": ["--file", str(path)], "position": ["--location", "23.02,72.57"]}

    def send_message(key: str) -> str:
        arguments = ["send", "Bao", "--wait", "--idempotency-key", key, *options[key]]
        return run_json_command(amina, *arguments)["event_id"]

    event_ids = {key: send_message(key) for key in options}
    if not is_control:
        body |= {"name": "April", "predecessor": predecessor_id}
        wait_for_membership(amina, bao.request_json("POST", "/v1/groups", body)["group_id"])
    duplicates = [key for key in options if send_message(key) != event_ids[key]]
    return (
        ("a repeated command sends nothing", f"duplicates of {duplicates}") if duplicates else None
    )


run_scenario(reproduce)
