"""`follow NAME` and `urgent NAME` omit one group of a conversation that both users started."""

import time

from support.client import require, wait_until
from support.clients import (
    get_contact,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)

TEXT = "The dam is breaking"


def check_commands(environment, is_control):
    cluster = environment.start_cluster()
    devices = [cluster.create_device(name) for name in ("Amina", "Bao")]
    group_ids = {}
    for device, peer in (devices, devices[::-1])[: 1 if is_control else 2]:
        arguments = ("group", "create", "Direct conversation", get_contact(peer), "--direct")
        group_ids[device] = run_json_command(device, *arguments)["group_id"]
    # Each user writes in the group that it created. The reader has the lower ID.
    sender = max(group_ids, key=group_ids.get)
    reader = next(device for device in devices if device is not sender)
    for device in devices:
        device.start()
    for device in devices:
        for group_id in group_ids.values():
            wait_for_membership(device, group_id)
        wait_until_uploaded(device)
    sender.stop()

    log_path = environment.root / "follow.log"
    command = [environment.binary, "follow", "--data-dir", str(reader.data_directory), sender.name]
    follower = environment.start_process(command, log_path)
    time.sleep(1)
    sender.start().send_message(group_ids[sender], TEXT, urgent=True)
    wait_until(lambda: reader.get_messages(group_ids[sender]), "the reader has the message", 20)
    time.sleep(3)
    urgent = run_command(reader, "urgent", sender.name)
    require(urgent.returncode in (0, 2), f"hoska urgent failed: {urgent.stderr}")

    failures = []
    followed, short_id = log_path.read_text(), group_ids[sender][:12]
    if follower.is_running() and TEXT not in followed and short_id not in followed:
        failures.append(f"follow printed {followed!r}")
    if urgent.returncode == 0 and TEXT not in urgent.stdout and short_id not in urgent.stderr:
        failures.append(f"urgent printed {urgent.stdout + urgent.stderr!r}")
    expected = "the urgent message, a note about the other group, or an ambiguity error"
    return (expected, "; ".join(failures)) if failures else None


run_scenario(check_commands)
