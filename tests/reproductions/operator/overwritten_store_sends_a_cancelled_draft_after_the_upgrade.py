"""A directory that was overwritten with an earlier copy before its upgrade sends a cancelled draft.

Needs HOSKA_V3_BINARY. With `--control`, the directory is deleted before the copy is put back.
"""

import shutil
import subprocess
import time

from support.client import Environment
from support.common import get_binary, run_script
from support.operator import Network


def check_copy(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY"))
    sender, reader = (network.create_device(name).start(offline=True) for name in ("Amina", "Bo"))
    group_id = sender.create_group("Water", [reader])
    operation_id = sender.send_message(group_id, "cancelled")
    sender.stop()
    reader.stop()
    time.sleep(1.5)
    copy_path = environment.allocate_path("copy")
    subprocess.run(["cp", "-a", sender.data_directory, copy_path], check=True)
    sender.start(offline=True).request_json("DELETE", f"/v1/operations/{operation_id}")
    sender.stop()
    if is_control:
        shutil.rmtree(sender.data_directory)
    subprocess.run(["cp", "-aT", copy_path, sender.data_directory], check=True)

    for node in (network, sender, reader):
        node.binary = environment.binary
        node.start()
    reader.wait_until_joined(group_id)
    time.sleep(6)
    texts = reader.get_texts(group_id)
    return f"expected: no message; got: {texts}" if texts else None


if __name__ == "__main__":
    run_script(check_copy)
