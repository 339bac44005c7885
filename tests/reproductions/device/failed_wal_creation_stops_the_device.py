"""One failed creation of the WAL after a large import makes the device exit and report a failed
fsync.
"""

import contextlib
import time

from support.client import ContractError, Environment
from support.common import IS_CONTROL
from support.device import PromiseViolation, inject_fault, request_status, run_scenario


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    exporter, device = (
        cluster.create_device(name).start(offline=True) for name in ("exporter", "device")
    )
    exporter.send_batch(exporter.create_group("carried", []), [str(index) for index in range(4000)])
    group_id = device.create_group("own", [])
    device.import_lines(exporter.export_lines())

    # The large import has selected a rollback journal. A few small transactions select the WAL
    # again.
    fault = (
        contextlib.nullcontext()
        if IS_CONTROL
        else inject_fault(device, "device.db-wal", "openat", "ENOSPC", "1")
    )
    with fault:
        for index in range(5):
            with contextlib.suppress(ContractError):
                print(
                    request_status(
                        device, "POST", f"/v1/groups/{group_id}/messages", {"text": str(index)}
                    )[0]
                )
    time.sleep(1)
    if not device.process.is_running():
        log_lines = device.data_directory.with_suffix(".log").read_text().splitlines()
        cause = next(
            (line.partition("ERROR ")[2] for line in log_lines if "ERROR" in line), log_lines[-1]
        )
        raise PromiseViolation(
            "expected: at most one request fails, and the device runs on; got: it exits "
            f"with {cause!r}"
        )
    device.send_message(group_id, "after the fault")


run_scenario(run)
