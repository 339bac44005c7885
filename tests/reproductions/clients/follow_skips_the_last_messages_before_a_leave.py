"""`hoska follow NAME` skips messages of a second direct group that arrive after the peer's leave.

With --control, the sender does not leave.
"""

import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
)
from support.common import get_texts


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    reader, sender = devices = [cluster.create_device(name) for name in ("Amina", "Bao")]
    group_ids = []
    for device, peer in (devices, devices[::-1]):
        arguments = ("group", "create", "Direct", get_contact(peer), "--direct")
        group_ids.append(run_json_command(device, *arguments)["group_id"])
    for device in devices:
        device.start()
    for group_id in group_ids:
        for device in devices:
            wait_for_membership(device, group_id)
    group_id, log_path = max(group_ids), environment.root / "follow.log"
    arguments = ["follow", "--data-dir", str(reader.data_directory), "--after", "0", "Bao"]
    environment.start_process([environment.binary, *arguments], log_path)
    sender.send_message(group_id, "First text")
    wait_until(lambda: "First text" in log_path.read_text(), "follow prints the first message", 20)

    sender.stop()
    sender.start(offline=True).send_message(group_id, "Last text")
    if not is_control:
        sender.remove_member(group_id, sender.get_user_id())
    sender.stop()
    sender.start()
    wait_until(lambda: "Last text" in get_texts(reader, group_id), "the reader has the message", 20)
    time.sleep(3)
    return None if "Last text" in log_path.read_text() else ("both messages", "only the first")


run_scenario(reproduce)
