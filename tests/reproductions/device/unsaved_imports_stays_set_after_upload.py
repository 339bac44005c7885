"""After a member has imported a few files, unsaved_imports stays above 0 for minutes after relays
have the events.
"""

import time

from support.client import Environment, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    export_after,
    request_status,
    run_scenario,
    wait_for_group,
    wait_until_all_saved,
    wait_until_caught_up,
)

IMPORT_COUNT = 3
DEADLINE_S = 30


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    author, courier, reader = (
        cluster.create_device(name).start() for name in ("author", "courier", "reader")
    )
    group_id = author.create_group("relief", [courier, reader])
    wait_for_group([courier, reader], group_id)
    wait_until_all_saved(author)
    author.stop()
    author.start(offline=True)
    after = 0
    for index in range(IMPORT_COUNT):
        if IS_CONTROL:
            courier.stop()
            wait_until_caught_up(courier.start())
        author.send_message(group_id, f"file {index}")
        lines, after = export_after(author, after)
        courier.import_lines(lines)
        wait_until(
            lambda: f"file {index}" in get_texts(reader, group_id),
            "the reader has the message from relays",
        )
        start = time.monotonic()
        while unsaved_count := courier.get_status()["unsaved_imports"]:
            if time.monotonic() - start > DEADLINE_S:
                status, _ = request_status(courier, "DELETE", f"/v1/groups/{group_id}/files")
                raise PromiseViolation(
                    "expected: unsaved_imports is 0 soon after three healthy relays have "
                    f"the events; got: {unsaved_count} "
                    f"{DEADLINE_S} s after import {index + 1} was delivered, and deleting "
                    f"files returns {status}"
                )
            time.sleep(0.2)
        print(f"import {index + 1}: unsaved_imports is 0 after {time.monotonic() - start:.0f} s")


run_scenario(run)
