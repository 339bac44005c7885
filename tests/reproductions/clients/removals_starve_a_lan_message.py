"""B7, S10: each removal restarts the wait of an earlier urgent draft for a connected LAN peer.

With --control, nobody is removed.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import Device, Environment, wait_until
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

OUTAGE_S = 20
REMOVAL_COUNT = 5
REMOVAL_INTERVAL_S = 4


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
    targets = [cluster.create_device(f"User{index}").start() for index in range(REMOVAL_COUNT)]
    group_id = amina.create_group("Water", [bao, *targets])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)

    def measure_delivery() -> float:
        start_time = time.monotonic()
        amina.send_message(group_id, "We need insulin", urgent=True)
        wait_until(lambda: get_texts(bao, group_id), "Bao has the message", 60)
        return time.monotonic() - start_time

    with ThreadPoolExecutor(REMOVAL_COUNT + 1) as executor:
        delivery = executor.submit(measure_delivery)
        for target in [] if is_control else targets:
            time.sleep(REMOVAL_INTERVAL_S)
            executor.submit(amina.remove_member, group_id, target.get_user_id())
    delay_s = delivery.result()
    return ("delivery within 10 s", f"{delay_s:.1f} s") if delay_s > 10 else None


run_scenario(reproduce)
