"""An imported event that the device already holds from a relay counts as saved and is never
uploaded.
"""

import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    create_group_with_dropped_member,
    request_status,
    run_scenario,
    wait_for_group,
)

TEXT = "only the file has this message"


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    names = ("creator", "admin", "courier", "reader")
    creator, admin, courier, reader = (cluster.create_device(name).start() for name in names)
    group_id = create_group_with_dropped_member(creator, admin, courier)
    creator.add_members(group_id, [reader])
    wait_for_group([reader], group_id)
    creator.wait_until_saved(creator.send_message(group_id, "before the outage"))
    wait_until(
        lambda: "before the outage" in get_texts(reader, group_id), "the reader has caught up"
    )
    wait_until(
        lambda: courier.get_status()["unsaved_imports"] == 0, "earlier imports are uploaded", 40
    )
    reader.stop()
    if IS_CONTROL:
        courier.stop()

    # With one reachable relay, the message gets one receipt and is delivered. The courier holds it
    # for its key.
    last_relay, *other_relays = cluster.relays
    for relay in other_relays:
        relay.process.kill()
    operation_id = creator.send_message(group_id, TEXT)
    wait_until(
        lambda: creator.get_operation(operation_id)["relays"], "the message has one receipt", 30
    )
    state_path = f"/v1/events/{creator.get_operation(operation_id)['event_id']}"
    if not IS_CONTROL:
        wait_until(
            lambda: request_status(courier, "GET", state_path)[0] == 200,
            "the courier stores the message",
            20,
        )
        require(
            courier.request_json("GET", state_path)["state"] == "held", "the message is not held"
        )
    lines = creator.export_lines()
    creator.stop()

    # That relay loses its disk, and all three return. The courier imports the creator's file.
    last_relay.erase_data()
    for relay in cluster.relays:
        relay.restart()
    if IS_CONTROL:
        courier.start()
    print("import:", courier.import_lines(lines))
    wait_until(lambda: courier.get_status()["unsaved_imports"] == 0, "unsaved_imports is 0", 60)
    reader.start()
    deadline = time.monotonic() + 30
    while TEXT not in get_texts(reader, group_id):
        if time.monotonic() > deadline:
            raise PromiseViolation(
                "expected: at unsaved_imports = 0, relays have the imported message and "
                "a member receives it; "
                "got: the member lacks it after 30 s, with unsaved_imports = "
                f"{courier.get_status()['unsaved_imports']}"
            )
        time.sleep(0.2)


run_scenario(run)
