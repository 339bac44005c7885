"""S10, S11: a file does not cross a connected LAN member that has deleted its own copy.

With --control, that member keeps its copy.
"""

import time

from support.client import Device, Environment, wait_until
from support.clients import Violation, run_json_command, run_scenario, wait_for_membership

DOWNLOAD_TIMEOUT_S = 40


def start_device(device: Device, *options: str) -> Device:
    environment, directory = device.environment, device.data_directory
    command = [environment.binary, "device", "--data-dir", str(directory), *options]
    device.process, api = environment.start_server(command, directory / "api.json")
    device.url, device.token = api["url"], api["token"]
    return device


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    sender, phone = (cluster.create_device(name).start() for name in ("Sender", "Phone"))
    laptop = start_device(cluster.create_device("Laptop"), "--lan-listen", "127.0.0.1:0")
    address = laptop.request_json("GET", "/v1/connectivity")["lan_address"]
    group_id = sender.create_group("Water", [laptop, phone])
    wait_for_membership(phone, group_id)
    phone.stop()
    start_device(phone, "--offline", "--lan-peer", address)
    file_path = environment.root / "map.txt"
    file_path.write_bytes(b"a" * 300_000)
    operation = run_json_command(sender, "send", "Water", "--file", str(file_path), "--wait")
    wait_until(lambda: phone.get_messages(group_id), "the phone has the message", 20)

    path = f"/v1/groups/{group_id}/messages/{operation['event_id']}/attachment"
    output_path = environment.allocate_path("download")
    run_json_command(laptop, "download", "Water", operation["event_id"], str(output_path))
    if not is_control:
        laptop.request_json("DELETE", path)
    deadline = time.monotonic() + DOWNLOAD_TIMEOUT_S
    while time.monotonic() < deadline:
        with phone.open_response("GET", path) as response:
            body = response.read()
        if body == file_path.read_bytes():
            return None
        time.sleep(0.5)
    return "the file", f"status {response.status} and {body[:80]!r} after {DOWNLOAD_TIMEOUT_S} s"


run_scenario(reproduce)
