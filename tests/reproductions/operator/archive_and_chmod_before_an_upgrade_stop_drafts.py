"""O11: after `tar` and `chmod`, the upgrade of an original store never sends its queued drafts.

Needs HOSKA_V3_BINARY and a temporary directory on ext4. `--control` omits the `tar`.
"""

import subprocess
import time

from support.client import Environment
from support.common import get_binary, poll_until, run_script
from support.operator import Network


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY"))
    device = network.create_device("amina").start(offline=True)
    operation_id = device.send_message(device.create_group("Water", []), "We need insulin")
    device.stop()
    time.sleep(1.2)
    if not is_control:
        archive_path = environment.allocate_path("archive")
        subprocess.run(["tar", "-cf", archive_path, "-C", device.data_directory, "."], check=True)
    subprocess.run(["chmod", "-R", "go=", device.data_directory], check=True)
    for node in (network, device):
        node.binary = environment.binary
        node.start()
    if poll_until(lambda: device.get_operation(operation_id)["state"] == "saved", 15):
        return None
    operation = device.get_operation(operation_id)
    return f"expected `saved`; got {operation['state']}: {operation['error']}"


if __name__ == "__main__":
    run_script(check_upgrade)
