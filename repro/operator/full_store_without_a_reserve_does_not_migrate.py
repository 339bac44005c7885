"""A store of release 0.1.0, which has no reserve, must open on a full disk after the upgrade."""

from contextlib import suppress

from support import (
    Environment,
    Network,
    ResizableDisk,
    enter_mount_namespace,
    get_binary,
    require,
    run_script,
)


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V1_BINARY"))
    disk_path = environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = network.create_device("phone")
        device.data_directory = disk_path / "phone"
        device.run("init", "--network", network.issue_credential("second"), "--name", "Amina")
        network.start()
        group_id = device.start().create_group("Water", [])
        device.wait_until_saved(device.send_message(group_id, "first"))
        device.stop()
        with suppress(OSError), (disk_path / "photos").open("wb", buffering=0) as file:
            for _ in range(0 if is_control else 10_000):
                file.write(bytes(4096))
        device.binary = environment.binary
        result = device.run("read", "Water", check=False)
        (disk_path / "photos").unlink()
        require("first" in device.run("read", "Water").stdout, "the store has lost its message")
        if "first" in result.stdout:
            return None
        return f"expected: the message; got: {result.stderr.strip()}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_upgrade)
