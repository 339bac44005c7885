"""B7, S10: a relay that refuses every connection keeps drafts from a connected LAN peer.

With --control, that relay stays down like the others.
"""

import time

from support.client import Device, Environment, require
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

OUTAGE_S = 14
DELIVERY_TIMEOUT_S = 60
TEXT = "Evacuate the camp"


def start_device(device: Device, *options: str) -> Device:
    environment, directory = device.environment, device.data_directory
    command = [environment.binary, "device", "--data-dir", str(directory), *options]
    device.process, api = environment.start_server(command, directory / "api.json")
    device.url, device.token = api["url"], api["token"]
    return device


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina = start_device(cluster.create_device("Amina"), "--lan-listen", "127.0.0.1:0")
    address = amina.request_json("GET", "/v1/connectivity")["lan_address"]
    bao = start_device(cluster.create_device("Bao"), "--lan-peer", address)
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    for relay in cluster.relays:
        relay.process.kill()
    if not is_control:
        # On a new disk, a relay admits no device until other relays have confirmed its directory.
        cluster.relays[0].erase_data()
        cluster.relays[0].restart()
    time.sleep(OUTAGE_S)

    peer_count = amina.request_json("GET", "/v1/connectivity")["lan_peer_count"]
    require(peer_count == 1, f"lan_peer_count is {peer_count}")
    body = {"text": TEXT, "urgent": True}
    response = amina.request_json("POST", f"/v1/groups/{group_id}/messages", body)
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        if TEXT in get_texts(bao, group_id):
            return None
        time.sleep(0.2)
    operation = amina.get_operation(response["operation_id"])
    return (
        "the LAN peer gets the urgent message",
        f"{operation['state']} after {DELIVERY_TIMEOUT_S} s, with error {operation['error']}",
    )


run_scenario(reproduce)
