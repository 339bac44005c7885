"""A device that is suspended while it commits a delivery seals under the old key when it resumes.

The suspension is SIGSTOP. As in a real one, the device's TCP connections receive nothing meanwhile.
With --control, the same suspension begins while the writer thread waits in epoll.
"""

import platform
import random
import signal
import threading
import time
from pathlib import Path

from support.client import Device, Environment, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    drop_connections,
    enter_namespaces,
    get_membership,
    run_scenario,
    transfer_events,
    wait_for_group,
    wait_until_all_saved,
)

SUSPENSION_S = 30
SECRET_TEXT = "sent long after the removal was saved"
FSYNC_NUMBERS = {"x86_64": {"74", "75"}, "aarch64": {"82", "83"}}[platform.machine()]
EPOLL_NUMBERS = {"x86_64": {"232", "281", "441"}, "aarch64": {"22", "441"}}[platform.machine()]


def read_writer_system_call(device: Device) -> str:
    for task in Path(f"/proc/{device.process.pid}/task").iterdir():
        if (task / "comm").read_text().strip() == "hoska-writer":
            wait_until(
                lambda: "(stopped)" in (task / "status").read_text(),
                "the writer is stopped",
                10,
                0.001,
            )
            return (task / "syscall").read_text().split()[0]
    raise RuntimeError("the process has no thread named hoska-writer")


def suspend_device(device: Device, system_calls: set[str]) -> int:
    """Send SIGSTOP at random times until it stops the writer in one of `system_calls`. Return the
    attempt count.
    """
    for attempt_count in range(1, 5001):
        time.sleep(random.uniform(0.001, 0.01))
        device.process.send_signal(signal.SIGSTOP)
        if read_writer_system_call(device) in system_calls:
            return attempt_count
        device.process.send_signal(signal.SIGCONT)
    raise RuntimeError(f"the writer was never stopped in {system_calls}")


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    admin, laptop, removed = (
        cluster.create_device(name).start() for name in ("admin", "laptop", "removed")
    )
    group_id = admin.create_group("confidential", [laptop, removed])
    busy_group_id = admin.create_group("busy", [laptop])
    wait_for_group([laptop, removed], group_id)
    wait_for_group([laptop], busy_group_id)
    laptop.wait_until_saved(laptop.send_message(group_id, "before the removal"))
    time.sleep(2)

    is_finished = threading.Event()

    def send_traffic() -> None:
        while not is_finished.wait(0.05):
            admin.send_message(busy_group_id, "ordinary traffic")

    traffic = threading.Thread(target=send_traffic, daemon=True)
    traffic.start()
    time.sleep(1)
    attempt_count = suspend_device(laptop, EPOLL_NUMBERS if IS_CONTROL else FSYNC_NUMBERS)
    is_finished.set()
    traffic.join()
    print(f"suspended at attempt {attempt_count}")
    drop_connections(laptop)

    admin.remove_member(group_id, removed.get_user_id())
    wait_until_all_saved(admin)
    wait_until(
        lambda: get_membership(removed, group_id) == "removed",
        "the removed user has applied its removal",
    )
    time.sleep(SUSPENSION_S)

    laptop.process.send_signal(signal.SIGCONT)
    time.sleep(0.3)
    operation_id = laptop.send_message(group_id, SECRET_TEXT)
    print("state directly after the send:", laptop.get_operation(operation_id)["state"])
    laptop.wait_until_saved(operation_id, 30)
    wait_until(lambda: SECRET_TEXT in get_texts(admin, group_id), "the admin has the message")

    # The removed device stays honest. It reads what relays give it, and then an export, which has
    # only ciphertext.
    time.sleep(2)
    source = "from the relays" if SECRET_TEXT in get_texts(removed, group_id) else "from an export"
    transfer_events(admin, removed)
    if SECRET_TEXT in get_texts(removed, group_id):
        raise PromiseViolation(
            "expected: the removed user cannot decrypt a message that was sent "
            f"{SUSPENSION_S} s after its removal was "
            f"saved; got: it shows {SECRET_TEXT!r} {source}"
        )


enter_namespaces()
run_scenario(run)
