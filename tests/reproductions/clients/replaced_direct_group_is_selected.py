"""M17: after a concurrent creation, a direct conversation's successor is selected only by chance.

With --control, only one user creates the first group.
"""

from support.client import Device, Environment
from support.clients import (
    Violation,
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
)

PAIR_COUNT = 20


def create_direct_group(creator: Device, peer: Device, **fields: str) -> str:
    body = {"name": "Direct", "direct": True, "contacts": [get_contact(peer)], **fields}
    return creator.request_json("POST", "/v1/groups", body)["group_id"]


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina = cluster.create_device("Amina").start()
    for index in range(PAIR_COUNT):
        peer = cluster.create_device(f"User{index:02}").start(offline=True)
        group_ids = [create_direct_group(amina, peer)]
        group_ids += [] if is_control else [create_direct_group(peer, amina)]
        peer.stop()
        peer.start()
        wait_for_membership(amina, group_ids[-1])
        successor_id = create_direct_group(
            amina, peer, predecessor=create_direct_group(amina, peer)
        )
        run_json_command(amina, "send", peer.name, "Hello", "--wait")
        peer.stop()
        if not amina.get_messages(successor_id):
            return "the message is in the successor", f"it is in an earlier group of pair {index}"
    return None


run_scenario(reproduce)
