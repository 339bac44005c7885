"""An upgrade treats a store that was never copied as restored, if its clock was once behind.

Needs HOSKA_V3_BINARY and libfaketime. With `--control`, the clock is always right.
"""

import time
from pathlib import Path

from support.client import Environment, HttpError, require
from support.common import get_binary, run_script
from support.operator import Network

DRAFT_COUNT = 5


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
    require(library, "libfaketime is not installed")
    slow_clock = ["env", f"LD_PRELOAD={library}", "FAKETIME=-1d", "DONT_FAKE_MONOTONIC=1"]
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY"))
    device = network.create_device("Amina").start(offline=True)
    group_id = device.create_group("Water", [])
    operation_ids = []
    for index in range(DRAFT_COUNT):
        device.stop()
        device.start(offline=True, command_prefix=() if is_control or index else slow_clock)
        operation_ids.append(device.send_message(group_id, f"draft {index}"))
    device.stop()

    for node in (network, device):
        node.binary = environment.binary
        node.start()
    time.sleep(8)
    states = [device.get_operation(operation_id)["state"] for operation_id in operation_ids]
    try:
        device.request_json("POST", "/v1/devices/reset", {"recovery_key": device.recovery_key})
        reset_result = "accepted"
    except HttpError as error:
        reset_result = f"refused with {error.body[:160]!r}"
    if set(states) == {"saved"} and reset_result == "accepted":
        return None
    return f"expected: saved drafts and a reset; got: {states}, and the reset is {reset_result}"


if __name__ == "__main__":
    run_script(check_upgrade)
