"""`hoska follow NAME` skips a second direct group in which the device is no member at that time.

With --control, the reader stays in both groups.
"""

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    reader, sender = devices = [cluster.create_device(name) for name in ("Amina", "Bao")]
    group_ids = []
    for device, peer in (devices, devices[::-1]):
        arguments = ("group", "create", "Direct", get_contact(peer), "--direct")
        group_ids.append(run_json_command(device, *arguments)["group_id"])
    for device in devices:
        device.start()
    for group_id, text in zip(group_ids, ("First text", "Second text"), strict=True):
        for device in devices:
            wait_for_membership(device, group_id)
        sender.send_message(group_id, text)
        wait_until(lambda it=group_id: reader.get_messages(it), "the reader has the message", 60)
    if not is_control:
        reader.remove_member(group_ids[0], reader.get_user_id())
        wait_for_membership(reader, group_ids[0], "removed")

    log_path = environment.root / "follow.log"
    arguments = ["follow", "--data-dir", str(reader.data_directory), "--after", "0", "Bao"]
    environment.start_process([environment.binary, *arguments], log_path)
    wait_until(lambda: "Second text" in log_path.read_text(), "follow prints the last message", 60)
    return None if "First text" in log_path.read_text() else ("both messages", "only the second")


run_scenario(reproduce)
