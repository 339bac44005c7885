"""`unsaved` is 0 after a reset on a recovered device although no group has that reset.

Bob's only phone is stolen. He recovers on a laptop, resets his devices, and connects over 2G until
`unsaved` is 0. Carol starts 11 s later and sends. With `--revoke`, a linked laptop that has missed
the group's creation revokes the phone instead. With `--control`, the laptop stays for another 15 s.
"""

import json
import subprocess
import sys
import time

from support.client import Cluster, Device, Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import Link, RemoteDevice, list_texts, run_scenario, start_routed_cluster

TEXT = "written after the exclusion was saved"


def create_user(cluster: Cluster, name: str, recovery_key: str = "") -> tuple[Device, str]:
    device = Device(cluster.environment, name)
    command = [cluster.environment.binary, "init", "--json", "--name", "bob"]
    command += ["--data-dir", str(device.data_directory), "--network", cluster.network]
    command += ["--recover"] if recovery_key else []
    output = subprocess.check_output(command, input=recovery_key + "\n", text=True)
    return device, recovery_key or json.loads(output)["recovery_key"]


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    carol, (phone, recovery_key) = cluster.create_device("carol"), create_user(cluster, "phone")
    phone.start()
    if "--revoke" in sys.argv:
        laptop = RemoteDevice(cluster.create_device("laptop", link=True), link).start()
        phone.link_device(laptop)
        wait_until(laptop.get_user_id, "the laptop is linked")
        time.sleep(2)
        laptop.stop()
    group_id = carol.start().create_group("group", [phone])
    carol.wait_until_saved(carol.send_message(group_id, "first"))
    wait_until(lambda: list_texts(phone, group_id), "the phone has the first message")
    phone_id = phone.get_identity()["device_id"]
    for device in (phone, carol):
        device.stop()

    if "--revoke" in sys.argv:
        laptop.start(offline=True).revoke_device(phone_id)
    else:
        laptop = RemoteDevice(create_user(cluster, "laptop", recovery_key)[0], link)
        body = {"recovery_key": recovery_key}
        laptop.start(offline=True).request_json("POST", "/v1/devices/reset", body)
    laptop.stop()
    link.set_profile(0.3, 250e3, 50e3)
    laptop.start()
    wait_until(lambda: laptop.get_status()["unsaved"] == 0, "unsaved is 0 on the laptop", 30, 0.05)
    is_caught_up = get_connectivity(laptop)["is_caught_up"]
    time.sleep(15 if is_control else 0)
    laptop.stop()
    time.sleep(11)

    carol.start().wait_until_saved(carol.send_message(group_id, TEXT))
    phone.start()
    measure_wait(lambda: TEXT in list_texts(phone, group_id), 8)
    texts = list_texts(phone, group_id)
    return TEXT not in texts, (
        f"expected the stolen phone to read ['first'], got {texts}; "
        f"is_caught_up was {is_caught_up} when unsaved was 0"
    )


run_scenario(run_test)
