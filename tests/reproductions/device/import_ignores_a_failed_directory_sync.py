"""A large import must fail if the directory of its rollback journal cannot be synced."""

import contextlib

from support.client import ContractError, Environment, require
from support.common import IS_CONTROL
from support.device import PromiseViolation, inject_fault, run_scenario


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    sender, courier = (
        cluster.create_device(name).start(offline=True) for name in ("sender", "courier")
    )
    group_id = sender.create_group("relief", [])
    for _ in range(4):
        sender.send_batch(group_id, ["text"] * 1000)
    lines = sender.export_lines()
    # The first commit of a WAL syncs the directory too.
    courier.create_group("own", [])
    if IS_CONTROL:
        courier.import_lines(lines)
        return
    is_confirmed = False
    with (
        inject_fault(courier, "", "fsync,fdatasync", "EIO", "1+") as trace_path,
        contextlib.suppress(ContractError, OSError),
    ):
        courier.import_lines(lines)
        is_confirmed = True
    require("INJECTED" in trace_path.read_text(), "no fsync has failed")
    if is_confirmed:
        raise PromiseViolation("expected: the import fails; got: it is confirmed")


run_scenario(run)
