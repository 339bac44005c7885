"""`hoska follow --after 0 NAME` skips the user's own message in a direct group that NAME has left.

With --control, the peer does not leave.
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
    reader.send_message(group_id, "Own text")
    wait_until(lambda: "Own text" in get_texts(sender, group_id), "the peer has the message", 20)
    sender.send_message(group_id, "Peer text")
    wait_until(lambda: "Peer text" in get_texts(reader, group_id), "the reader has the reply", 20)
    if not is_control:
        sender.remove_member(group_id, sender.get_user_id())
    time.sleep(3)
    arguments = ["follow", "--data-dir", str(reader.data_directory), "--after", "0", "Bao"]
    environment.start_process([environment.binary, *arguments], log_path)
    time.sleep(3)
    texts = [text for text in ("Own text", "Peer text") if text in log_path.read_text()]
    return None if len(texts) == 2 else ("both messages", log_path.read_text())


run_scenario(reproduce)
