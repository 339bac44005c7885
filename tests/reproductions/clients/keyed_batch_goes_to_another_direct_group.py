"""The first key of a batch selects the group for all of its messages."""

from support.client import Environment
from support.clients import Violation, get_contact, run_scenario, wait_until_uploaded
from support.common import get_texts


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    body = {"name": "Chat", "direct": True, "contacts": [get_contact(bao)]}
    old_id = amina.request_json("POST", "/v1/groups", body)["group_id"]
    new_id = amina.request_json("POST", "/v1/groups", {**body, "predecessor": old_id})["group_id"]
    amina.send_message(new_id if is_control else old_id, "1", idempotency_key="1")
    for keys in (["1", "2"], ["3", "1"]):
        messages = [{"text": key, "idempotency_key": key} for key in keys]
        amina.request_json("POST", f"/v1/groups/{new_id}/messages/batch", {"messages": messages})
    wait_until_uploaded(amina)
    old_texts, new_texts = get_texts(amina, old_id), get_texts(amina, new_id)
    if "2" in new_texts and sorted(old_texts + new_texts) == ["1", "2", "3"]:
        return None
    return "1 once, and 2 and 3 in the new group", f"old group {old_texts}, new group {new_texts}"


run_scenario(reproduce)
