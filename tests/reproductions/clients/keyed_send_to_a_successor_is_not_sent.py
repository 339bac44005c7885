"""A8, C1: a keyed send to a new direct conversation is reported as saved and is never sent.

With --control, the second send has a key that the predecessor has not used.
"""

import time

from support.client import Environment
from support.clients import Violation, get_contact, run_scenario, wait_for_membership
from support.common import get_texts

TEXT = "The bridge is closed"
DELIVERY_TIMEOUT_S = 12


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    body = {"name": "March", "direct": True, "contacts": [get_contact(bao)]}
    predecessor_id = amina.request_json("POST", "/v1/groups", body)["group_id"]
    amina.wait_until_saved(amina.send_message(predecessor_id, "Hello", idempotency_key="1"))
    body |= {"name": "April", "predecessor": predecessor_id}
    successor_id = amina.request_json("POST", "/v1/groups", body)["group_id"]
    for group_id in (predecessor_id, successor_id):
        wait_for_membership(bao, group_id)
    key = "2" if is_control else "1"
    amina.wait_until_saved(amina.send_message(successor_id, TEXT, idempotency_key=key))
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        texts = get_texts(bao, predecessor_id) + get_texts(bao, successor_id)
        if TEXT in texts:
            return None
        time.sleep(0.2)
    return f"Bao has {TEXT!r}", f"the operation is saved, and Bao has {texts}"


run_scenario(reproduce)
