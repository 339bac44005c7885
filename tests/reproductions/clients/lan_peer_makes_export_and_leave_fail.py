"""A5, S12: with a LAN peer and no relay, an export, a leave and a closure fail with 409.

With --control, the devices have no LAN connection.
"""

import time

from support.client import Device, Environment, HttpError
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded

OUTAGE_S = 12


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
    bao = start_device(
        cluster.create_device("Bao"), *([] if is_control else ["--lan-peer", address])
    )
    group_ids = [amina.create_group(name, [bao]) for name in ("Export", "Leave", "Closure")]
    for group_id in group_ids:
        wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    for relay in cluster.relays:
        relay.process.kill()
    time.sleep(OUTAGE_S)

    amina.send_message(group_ids[0], "We need insulin")
    calls = {
        "export": amina.export_lines,
        "leave": lambda: bao.remove_member(group_ids[1], bao.get_user_id()),
        "closure": lambda: amina.request_json("POST", f"/v1/groups/{group_ids[2]}/close"),
    }
    failures = []
    for name, call in calls.items():
        start_time = time.monotonic()
        try:
            call()
        except HttpError as error:
            failures.append(f"{name}: {error.status} after {time.monotonic() - start_time:.0f} s")
    return ("every route works without a relay", "; ".join(failures)) if failures else None


run_scenario(reproduce)
