"""A kill during the migration from 0.1.0 must not leave a second copy of the store for good. Needs
strace.
"""

import subprocess

from support.client import Environment, require
from support.common import get_binary, run_script
from support.operator import Network

DRAFT_TEXT = "cancelled draft with an address"


def check_migration(environment: Environment, is_control: bool) -> str | None:
    device = Network(environment, binary=get_binary("HOSKA_V1_BINARY")).create_device("phone")
    device.run("group", "create", "Water")
    device.run("send", "Water", DRAFT_TEXT)
    device.binary = environment.binary
    if not is_control:
        # SIGKILL arrives when the process is about to delete the copy.
        copy_path = device.data_directory / "device.db-rewrite"
        command = [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-P",
            copy_path,
            "-e",
            "inject=unlink,unlinkat:signal=KILL:error=EINTR",
        ]
        subprocess.run(
            [*command, device.binary, "status", "--data-dir", device.data_directory],
            capture_output=True,
        )
    device.start(offline=True)
    (group_id,) = device.get_group_names()
    (operation,) = device.request_json("GET", f"/v1/groups/{group_id}/operations")["operations"]
    require(operation["text"] == DRAFT_TEXT, "the draft did not survive the migration")
    device.request_json("DELETE", f"/v1/operations/{operation['operation_id']}")
    device.run("storage", "delete-files", "Water")
    device.stop()
    device.start(offline=True).stop()
    for path in device.data_directory.iterdir():
        if path.name != "device.db" and DRAFT_TEXT.encode() in path.read_bytes():
            return (
                f"expected: no copy of the store after two restarts; got: {path.name}, "
                f"{path.stat().st_size} bytes, with the cancelled draft"
            )
    return None


if __name__ == "__main__":
    run_script(check_migration)
