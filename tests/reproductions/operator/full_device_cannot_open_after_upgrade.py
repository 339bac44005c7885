"""A full device with store version 2 and an intact reserve must still open after the upgrade."""

import os
from contextlib import suppress

from support.client import Environment, require
from support.common import get_binary, run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    # The control has a store of the current version on the same full disk.
    network = Network(
        environment, binary=environment.binary if is_control else get_binary("HOSKA_V2_BINARY")
    )
    disk_path = environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = network.create_device("phone")
        device.data_directory = disk_path / "phone"
        device.run("init", "--network", network.issue_credential("second"), "--name", "Amina")
        network.start()
        group_id = device.start().create_group("Water", [])
        device.wait_until_saved(device.send_message(group_id, "first"))
        for _ in range(20):
            device.wait_until_saved(
                device.send_message(group_id, "The truck arrives at noon. " * 500)
            )
        device.stop()
        reserve_size = (device.data_directory / "reserve").stat().st_size
        require(reserve_size >= 4 << 20, f"reserve has {reserve_size} bytes; expected 4 MiB")
        with suppress(OSError), (disk_path / "photos").open("wb", buffering=0) as file:
            for _ in range(10_000):
                file.write(os.urandom(4096))
        require(
            "noon" in device.run("read", "Water").stdout,
            "the earlier binary cannot read on the full disk",
        )

        device.binary = environment.binary
        commands = [
            ("read", "Water"),
            ("send", "Water", "Help", "--urgent"),
            ("storage", "delete-files", "Water"),
        ]
        results = [device.run(*command, check=False) for command in commands]
        if all(result.returncode == 0 for result in results):
            return None
        return (
            "expected: read, send --urgent and storage delete-files exit with 0; got: "
            f"{[result.returncode for result in results]} ({results[0].stderr.strip()})"
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_upgrade)
