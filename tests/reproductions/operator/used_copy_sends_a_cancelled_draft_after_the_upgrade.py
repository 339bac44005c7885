"""A copy of an old store sends a cancelled draft, if it got one more draft before its upgrade.

Needs HOSKA_V3_BINARY. With --control, the copy gets that draft after its upgrade.
"""

import shutil
import time

from support.client import Environment, wait_until
from support.common import get_binary, poll_until, run_script
from support.operator import Network


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY")).start()
    sender, reader = (network.create_device(name).start() for name in ("Amina", "Ben"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    sender.wait_until_all_saved()
    sender.stop()
    operation_id = sender.start(offline=True).send_message(group_id, "cancelled")
    sender.stop()
    time.sleep(2)
    copy_directory = shutil.copytree(sender.data_directory, environment.allocate_path("copy"))
    sender.start(offline=True).request_json("DELETE", f"/v1/operations/{operation_id}")
    sender.stop()

    sender.data_directory = copy_directory
    if is_control:
        sender.binary = environment.binary
    sender.start(offline=True).send_message(group_id, "new")
    nodes = (*network.relays, reader, sender)
    for node in nodes:
        node.stop()
    network.binary = reader.binary = sender.binary = environment.binary
    for node in nodes:
        node.start()
    wait_until(
        lambda: sender.get_operation(operation_id)["state"] in ("saved", "failed"),
        "the cancelled draft is saved or has failed",
        40,
    )
    if poll_until(lambda: "cancelled" in reader.get_texts(group_id), 3):
        return f"expected: ['new']; got: {reader.get_texts(group_id)}"
    return None


if __name__ == "__main__":
    run_script(check_upgrade)
