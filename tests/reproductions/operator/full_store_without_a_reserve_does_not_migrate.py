"""A store of release 0.1.0, which has no reserve, must open on a full disk after the upgrade."""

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

TEXT = "after the revocation"


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    # A backup of that release is a closed store. The others have a WAL, and one a redo log.
    texts = {"backup": TEXT, "device": TEXT, "unclean": "expired"}
    results = (check_store(environment, is_control, name, text) for name, text in texts.items())
    return next(filter(None, results), None)


def check_store(environment: Environment, is_control: bool, name: str, text: str) -> str | None:
    group_id = json.loads((FIXTURE_DIRECTORY / "v1/expected.json").read_bytes())["group_id"]
    disk_path = environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = UpgradableDevice(environment, "phone", environment.binary)
        device.data_directory = shutil.copytree(
            FIXTURE_DIRECTORY / "v1" / name, disk_path / "phone"
        )
        with suppress(OSError), (disk_path / "photos").open("wb", buffering=0) as file:
            for _ in range(0 if is_control else 10_000):
                file.write(bytes(4096))
        result = device.run("read", group_id, check=False)
        (disk_path / "photos").unlink()
        require(text in device.run("read", group_id).stdout, "the store has lost its message")
        if text in result.stdout:
            return None
        require("full" in result.stderr, f"the error does not name its cause: {result.stderr}")
        return f"expected: the message of {name}; got: {result.stderr.strip()}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_upgrade)
