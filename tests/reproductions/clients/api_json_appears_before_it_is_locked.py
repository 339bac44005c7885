"""A3: `api.json` of a running device must never pass the documented test for a stale file.

`--control` waits 1 s between the file's appearance and the test.
"""

import fcntl
import time

from support.client import require
from support.clients import run_scenario

START_COUNT = 10


def check_lock(environment, is_control):
    device = environment.start_cluster().create_device("Device")
    path = device.data_directory / "api.json"
    command = [environment.binary, "device", "--offline", "--data-dir", str(device.data_directory)]
    unlocked_count = 0
    for _ in range(START_COUNT):
        path.unlink(missing_ok=True)
        device.process = environment.start_process(command, environment.root / "device.log")
        deadline = time.monotonic() + 20
        while not path.exists():
            require(time.monotonic() < deadline, "api.json did not appear")
        if is_control:
            time.sleep(1)
        with path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                unlocked_count += 1
            except BlockingIOError:
                pass
        require(device.process.is_running(), "the device has exited")
        device.stop()
    if unlocked_count:
        return (
            "api.json is locked when it appears",
            f"a shared lock succeeded in {unlocked_count} of {START_COUNT} starts",
        )
    return None


run_scenario(check_lock)
