"""A full device must accept an urgent message while another program takes every free block.

strace delays each `ftruncate`, so the other program always wins the race for the released space.
With --control, that program stops once the disk is full.
"""

import threading
from contextlib import suppress
from pathlib import Path

from support.client import Environment, HttpError, require
from support.common import run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace

STRACE = "strace -D -f -o /dev/null -e trace=ftruncate -e inject=ftruncate:delay_exit=300ms"


def fill_disk(path: Path) -> None:
    with suppress(OSError), path.open("ab", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass


def keep_disk_full(path: Path, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(0.005):
        fill_disk(path)


def check_reserve(environment: Environment, is_control: bool) -> str | None:
    network, disk_path = Network(environment), environment.allocate_path("disk")
    with ResizableDisk(disk_path, 32):
        device = network.create_device("phone")
        device.data_directory = disk_path / "phone"
        device.run("init", "--network", network.issue_credential("second"), "--name", "Amina")
        group_id = device.start(True, STRACE.split()).create_group("Water", [])
        path, is_stopped = disk_path / "photos", threading.Event()
        fill_disk(path)
        if is_control:
            is_stopped.set()
        writer = threading.Thread(target=keep_disk_full, args=(path, is_stopped))
        writer.start()
        try:
            for _ in range(5):
                device.send_message(group_id, "Help", urgent=True)
        except HttpError as error:
            require(error.status == 507, str(error))
            return "expected: queued urgent messages; got: status 507"
        finally:
            is_stopped.set()
            writer.join()
            device.process.kill()
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_reserve)
