"""O11: after `chmod` or `chown`, the upgrade of an original store never sends its queued drafts.

Needs HOSKA_V3_BINARY. `--control` omits the `chmod`.
"""

import time

from support.client import Environment
from support.common import get_binary, run_script
from support.operator import Network


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY"))
    device = network.create_device("amina").start(offline=True)
    operation_id = device.send_message(device.create_group("Water", []), "We need insulin")
    device.stop()
    time.sleep(1.2)
    for path in [] if is_control else device.data_directory.iterdir():
        path.chmod(path.stat().st_mode)
    device.binary = environment.binary
    device.start(offline=True)
    device.export_lines()
    operation = device.get_operation(operation_id)
    if operation["state"] == "sealed":
        return None
    return f"expected a sealed draft; got {operation['state']}: {operation['error']}"


run_script(check_upgrade)
