"""After a forced deletion, importing the same file again stores and uploads nothing, and reports it
as saved.
"""

import time

from support.client import Environment, HttpError
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    run_scenario,
    wait_for_group,
    wait_until_all_saved,
    wait_until_caught_up,
)

TEXT = "only the file has this message"


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    author, courier, reader = (
        cluster.create_device(name).start() for name in ("author", "courier", "reader")
    )
    group_id = author.create_group("relief", [courier, reader])
    wait_for_group([courier, reader], group_id)
    wait_until_all_saved(author)
    author.stop()
    author.start(offline=True).send_message(group_id, TEXT)
    lines = author.export_lines()
    author.stop()
    courier.remove_member(group_id, courier.get_user_id())
    wait_until_all_saved(courier)
    courier.stop()

    # Offline and short of space, the courier deletes the conversation. It still has the file.
    courier.start(offline=True).import_lines(lines)
    if not IS_CONTROL:
        courier.request_json("DELETE", f"/v1/groups/{group_id}?force=true")
    courier.stop()
    wait_until_caught_up(courier.start())
    try:
        print("second import:", courier.import_lines(lines))
    except HttpError as error:
        print("the import is refused, so the user keeps the file:", error)
        return
    deadline = time.monotonic() + 30
    while TEXT not in get_texts(reader, group_id) and time.monotonic() < deadline:
        time.sleep(0.2)
    if TEXT not in get_texts(reader, group_id) and courier.get_status()["unsaved_imports"] == 0:
        raise PromiseViolation(
            "expected: the imported message is uploaded, or unsaved_imports stays above 0; "
            "got: unsaved_imports is 0, and a connected member lacks the message after 30 s"
        )


run_scenario(run)
