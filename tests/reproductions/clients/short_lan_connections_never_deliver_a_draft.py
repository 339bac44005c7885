"""S10: a LAN peer that connects for 5 s at a time never gets an urgent draft.

With --control, the peer stays connected for 10 s at a time.
"""

import signal
import time

from support.client import Device, Environment
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

OUTAGE_S = 20
CONNECTION_COUNT = 4
DISCONNECTION_S = 7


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
    bao = cluster.create_device("Bao").start()
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    bao.stop()
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S / 2)
    operation_id = amina.send_message(group_id, "We need insulin", urgent=True)
    time.sleep(OUTAGE_S / 2)

    for _ in range(CONNECTION_COUNT):
        start_device(bao, "--lan-peer", address)
        time.sleep(10 if is_control else 5)
        if get_texts(bao, group_id):
            return None
        bao.process.kill()
        time.sleep(DISCONNECTION_S)
    state = amina.get_operation(operation_id)["state"]
    return "Bao has the message", f"it is {state} after {CONNECTION_COUNT} connections"


run_scenario(reproduce)
