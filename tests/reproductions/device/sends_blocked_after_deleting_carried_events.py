"""A courier that has deleted its carried events and then joins that group cannot send for
minutes.
"""

import time

from support.client import Environment, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    run_scenario,
    transfer_events,
    wait_for_group,
    wait_until_all_saved,
)

MESSAGE_COUNT = 4000
DEADLINE_S = 10


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    admin, courier = (cluster.create_device(name).start() for name in ("admin", "courier"))
    group_id = admin.create_group("relief", [])
    admin.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    wait_until_all_saved(admin, 60)
    transfer_events(admin, courier)
    wait_until(lambda: courier.get_status()["unsaved_imports"] == 0, "unsaved_imports is 0", 60)
    if not IS_CONTROL:
        courier.request_json("DELETE", "/v1/storage/carried")

    admin.add_members(group_id, [courier])
    admin.send_message(group_id, "welcome")
    wait_for_group([courier], group_id)
    wait_until(lambda: get_texts(courier, group_id) == ["welcome"], "the courier has joined")
    start = time.monotonic()
    operation_id = courier.send_message(group_id, "bridge is down", urgent=True)
    operation_at_deadline = None
    while (operation := courier.get_operation(operation_id))[
        "state"
    ] != "saved" and time.monotonic() - start < 90:
        if operation_at_deadline is None and time.monotonic() - start > DEADLINE_S:
            operation_at_deadline = operation
        time.sleep(0.1)
    if operation_at_deadline:
        raise PromiseViolation(
            f"expected: the urgent message is saved within {DEADLINE_S} s; got: state "
            f"{operation_at_deadline['state']} "
            f"with error {operation_at_deadline['error']} at {DEADLINE_S} s, and "
            f"{operation['state']} after "
            f"{time.monotonic() - start:.0f} s"
        )


run_scenario(run)
