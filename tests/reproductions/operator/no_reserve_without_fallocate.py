"""A full device must send an urgent message although its file system lacks `fallocate`."""

from contextlib import suppress

from support.client import Environment, HttpError
from support.common import run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace

STRACE = "strace -D -f -o /dev/null -e trace=fallocate -e inject=fallocate:error=EOPNOTSUPP"


def check_reserve(environment: Environment, is_control: bool) -> str | None:
    network, disk_path = Network(environment).start(), environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = network.create_device("phone")
        device.data_directory = disk_path / "phone"
        device.run("init", "--network", network.issue_credential("second"), "--name", "Amina")
        (device.data_directory / "reserve").unlink(missing_ok=True)
        device.start(command_prefix=() if is_control else STRACE.split())
        group_id = device.create_group("Water", [])
        device.wait_until_saved(device.send_message(group_id, "first"))
        with suppress(OSError), (disk_path / "photos").open("wb", buffering=0) as file:
            for _ in range(10_000):
                file.write(bytes(4096))
        try:
            device.wait_until_saved(device.send_message(group_id, "Help", urgent=True))
        except HttpError as error:
            return f"expected: the urgent message is saved; got: status {error.status}"
        finally:
            device.process.kill()
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_reserve)
