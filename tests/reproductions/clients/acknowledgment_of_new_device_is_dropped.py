"""C14: the sender must record an acknowledgment from a device that joined while it was offline.

`--control` keeps the sender online while the recipient recovers.
"""

import json
import subprocess
import time

from support.client import Device, require, wait_until
from support.clients import run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

DELIVERY_TIMEOUT_S = 15
# The result depends on whether the inbox or the group is synchronized first.
TRIAL_COUNT = 4


def initialize_device(environment, cluster, name, *options, stdin=""):
    device = Device(environment, name)
    command = [environment.binary, "--json", "init", "--data-dir", str(device.data_directory)]
    command += ["--network", cluster.network, "--name", name, *options]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=20)
    require(result.returncode == 0, f"hoska init failed: {result.stderr}")
    return device, json.loads(result.stdout)["recovery_key"]


def check_receipt(environment, is_control):
    cluster = environment.start_cluster()
    sender, other_member = (cluster.create_device(name).start() for name in ("Sender", "Other"))
    lost_phone, recovery_key = initialize_device(environment, cluster, "Recipient")
    lost_phone.start()
    recipient_id = lost_phone.get_user_id()
    group_id = sender.create_group("Water", [lost_phone, other_member])
    for device in (lost_phone, other_member):
        wait_for_membership(device, group_id)
    time.sleep(2)
    wait_until_uploaded(lost_phone)
    lost_phone.stop()

    path = f"/v1/groups/{group_id}/messages"
    operation_id = sender.request_json("POST", path, {"text": "Evacuate", "urgent": True})[
        "operation_id"
    ]
    event_id = sender.wait_until_saved(operation_id)["event_id"]
    if not is_control:
        sender.stop()

    new_phone, _ = initialize_device(
        environment, cluster, "Recipient", "--recover", stdin=recovery_key + "\n"
    )
    new_phone.start()
    wait_for_membership(new_phone, group_id)
    wait_until(
        lambda: "Evacuate" in get_texts(new_phone, group_id), "the new device has the message", 30
    )
    wait_until_uploaded(new_phone)
    if not is_control:
        sender.start()

    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        recipients = sender.request_json("GET", f"{path}/{event_id}/receipts")["recipients"]
        if any(
            entry["user_id"] == recipient_id and entry["is_acknowledged"] for entry in recipients
        ):
            return None
        time.sleep(0.2)
    return (
        "is_acknowledged is true for the recipient, whose device shows the message",
        f"is_acknowledged is false {DELIVERY_TIMEOUT_S} s after the sender reconnected",
    )


def check_trials(environment, is_control):
    return next(
        filter(None, (check_receipt(environment, is_control) for _ in range(TRIAL_COUNT))), None
    )


run_scenario(check_trials)
