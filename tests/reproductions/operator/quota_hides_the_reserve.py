"""A device must use its reserve although a quota hides that the disk is full.

Like a quota, strace makes `fstatfs` report free blocks that cannot be allocated. With --control,
it reports the true number.
"""

import struct
from contextlib import suppress

from support.client import Environment, HttpError
from support.common import run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace

# The type, the block size, and the total, free and available blocks.
STATISTICS = struct.pack("5q", 0x01021994, 4096, 1 << 24, 1 << 23, 1 << 23).hex()
STRACE = (
    f"strace -D -f -o /dev/null -e trace=fstatfs -e inject=fstatfs:poke_exit=@arg2={STATISTICS}"
)


def check_reserve(environment: Environment, is_control: bool) -> str | None:
    network, disk_path = Network(environment).start(), environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = network.create_device("phone")
        device.data_directory = disk_path / "phone"
        device.run("init", "--network", network.issue_credential("second"), "--name", "Amina")
        prefix = () if is_control else STRACE.split()
        group_id = device.start(command_prefix=prefix).create_group("Water", [])
        device.wait_until_saved(device.send_message(group_id, "first"))
        try:
            for is_restarted in (False, True):
                if is_restarted:
                    device.stop()
                with suppress(OSError), (disk_path / "photos").open("ab", buffering=0) as file:
                    for _ in range(10_000):
                        file.write(bytes(4096))
                if is_restarted:
                    device.start(command_prefix=prefix)
                device.wait_until_saved(device.send_message(group_id, "Help", urgent=True), 30)
        except HttpError as error:
            return f"expected: the urgent message is saved; got: status {error.status}"
        finally:
            device.process.kill()
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_reserve)
