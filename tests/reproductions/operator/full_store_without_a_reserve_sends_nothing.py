"""A store of release 0.1.0 on a full disk must accept an urgent message after the upgrade.

With --control, the disk has free space.
"""

import json
import shutil
from contextlib import suppress

from support.client import Environment, require
from support.common import run_script
from support.operator import (
    FIXTURE_DIRECTORY,
    ResizableDisk,
    UpgradableDevice,
    enter_mount_namespace,
)


def check_send(environment: Environment, is_control: bool) -> str | None:
    group_id = json.loads((FIXTURE_DIRECTORY / "v1/expected.json").read_bytes())["group_id"]
    disk_path = environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = UpgradableDevice(environment, "phone", environment.binary)
        source = FIXTURE_DIRECTORY / "v1/backup"
        device.data_directory = shutil.copytree(source, disk_path / "phone")
        with suppress(OSError):
            (disk_path / "photos").write_bytes(bytes(0 if is_control else 32 << 20))
        result = device.run("send", group_id, "Help", "--urgent", check=False)
    if result.returncode == 0:
        return None
    require("full" in result.stderr, f"the error does not name its cause: {result.stderr}")
    return f"expected: a queued message; got: {result.stderr.strip()}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_send)
