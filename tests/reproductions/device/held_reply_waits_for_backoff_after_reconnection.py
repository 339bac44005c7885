"""A held reply stays held after a reconnection, although relays have its parent, until a stored
backoff ends.
"""

import time

from support.client import Environment, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    export_after,
    run_scenario,
    wait_for_group,
    wait_until_all_saved,
    wait_until_caught_up,
)

# The interval between requests is then 38 s.
CONNECTED_WAIT_S = 2 if IS_CONTROL else 50
DEADLINE_S = 10


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    admin, joiner = (cluster.create_device(name).start() for name in ("admin", "joiner"))
    group_id = admin.create_group("relief", [])
    wait_until_all_saved(admin)
    admin.stop()
    parent_operation_id = admin.start(offline=True).send_message(group_id, "parent")
    _, after = export_after(admin, 0)
    admin.add_members(group_id, [joiner])
    admin.send_message(group_id, "welcome")
    reply_id = admin.send_message(
        group_id, "reply", parent=admin.get_operation(parent_operation_id)["event_id"]
    )
    # The joiner gets only the second of two incremental exports.
    joiner.import_lines(export_after(admin, after)[0])
    wait_for_group([joiner], group_id)
    wait_until(
        lambda: get_texts(joiner, group_id) == ["welcome"], "the joiner holds only the reply"
    )
    time.sleep(CONNECTED_WAIT_S)
    joiner.stop()

    admin.stop()
    admin.start().wait_until_saved(reply_id)
    wait_until_all_saved(admin)
    wait_until_caught_up(joiner.start())
    start = time.monotonic()
    while "reply" not in get_texts(joiner, group_id) and time.monotonic() - start < 55:
        time.sleep(0.2)
    delay_s = time.monotonic() - start
    if delay_s > DEADLINE_S:
        raise PromiseViolation(
            f"expected: the saved reply is applied within {DEADLINE_S} s of the reconnection; "
            f"got: texts {get_texts(joiner, group_id)} {delay_s:.0f} s after is_caught_up"
        )


run_scenario(run)
