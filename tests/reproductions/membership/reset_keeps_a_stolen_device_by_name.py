"""The documented `hoska devices reset --keep tablet` keeps a stolen phone that has swapped its name
with the tablet's. `--control` leaves the swap out.
"""

import subprocess

from support.client import Cluster, Device, require
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)

TEXT = "The safe house is at 14 River Road"


def rename_devices(caller: Device, names: dict[Device, str]) -> None:
    for device, name in names.items():
        caller.request_json("PUT", f"/v1/devices/{get_device_id(device)}/name", {"name": name})
    wait_for_uploads(caller)


def get_device_name(caller: Device, device: Device) -> str | None:
    devices = caller.request_json("GET", "/v1/devices")["devices"]
    return next((it["name"] for it in devices if it["device_id"] == get_device_id(device)), None)


def run_reset(device: Device, kept_device: str) -> int:
    command = [device.environment.binary, "devices", "reset", "--keep", kept_device]
    command += ["--data-dir", str(device.data_directory)]
    result = subprocess.run(command, input=device.recovery_key, text=True, timeout=60)
    return result.returncode


def run_test(cluster: Cluster) -> tuple[object, object]:
    laptop = create_user(cluster, "Amina").start()
    phone, tablet = (link_sibling(cluster, laptop, name) for name in ("phone", "tablet"))
    rename_devices(laptop, {laptop: "laptop", phone: "phone", tablet: "tablet"})
    group_id = laptop.create_group("Water", [create_user(cluster, "Bao").start()])
    wait_for_membership([phone, tablet], group_id)
    require(poll_until(lambda: get_device_name(phone, tablet) == "tablet", 15), "no names")
    if not IS_CONTROL:
        rename_devices(phone, {phone: "tablet", tablet: "phone"})
        poll_until(lambda: get_device_name(laptop, phone) == "tablet", 5)
    # A refusal of the name is a correct fix. The user then passes the ID.
    if run_reset(laptop, "tablet") != 0:
        require(run_reset(laptop, get_device_id(tablet)) == 0, "the reset with an ID failed")
    send_saved(laptop, group_id, TEXT)
    readers = [
        device.name
        for device in (phone, tablet)
        if poll_until(lambda: TEXT in get_marks(device, group_id), 5)
    ]
    return {"readers": ["tablet"]}, {"readers": readers}


run_scenario(run_test)
