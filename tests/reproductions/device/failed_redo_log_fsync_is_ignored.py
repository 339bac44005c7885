"""A failed fsync of the redo log neither stops the device nor appears in its log or status."""

import contextlib
import time

from support.client import ContractError, Environment, require
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    inject_fault,
    run_scenario,
    wait_for_group,
    wait_until_all_saved,
)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("sender", "recipient"))
    group_id = sender.create_group("relief", [recipient])
    wait_for_group([recipient], group_id)
    wait_until_all_saved(recipient)
    # The control fails the same call on the main WAL, where the documented behavior holds.
    file_name, is_urgent = ("device.db-wal", True) if IS_CONTROL else ("device.db-redo", False)
    with inject_fault(recipient, file_name, "fsync,fdatasync", "EIO", "1+") as trace_path:
        for index in range(5):
            sender.wait_until_saved(sender.send_message(group_id, str(index), urgent=is_urgent))
            time.sleep(0.2)
    failure_count = trace_path.read_text().count("INJECTED")
    require(failure_count > 0, "no fsync has failed")
    if not recipient.process.wait_for_exit(3):
        with contextlib.suppress(ContractError):
            last_error = recipient.request_json("GET", "/v1/connectivity")["last_error"]
            recipient.send_message(group_id, "the device still writes")
            raise PromiseViolation(
                "expected: the device stops after a failed fsync; got: it runs on after "
                f"{failure_count} failed fsyncs "
                f"of {file_name}, with last_error {last_error}"
            )


run_scenario(run)
