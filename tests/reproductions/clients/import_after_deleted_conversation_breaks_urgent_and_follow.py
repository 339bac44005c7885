"""A12, A17, S17: an imported message of a deleted conversation must not hide other groups'
messages.

`--control` leaves the group without deleting the conversation.
"""

import time

from support.client import require, wait_until
from support.clients import (
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

LIVE_TEXT = "Evacuate the shelter"


def check_commands(environment, is_control):
    cluster = environment.start_cluster()
    colleague, reader = (cluster.create_device(name).start() for name in ("Colleague", "Reader"))
    old_group_id = colleague.create_group("Exercise", [reader])
    live_group_id = colleague.create_group("Flood", [reader])
    for group_id in (old_group_id, live_group_id):
        wait_for_membership(reader, group_id)
    wait_until_uploaded(colleague)

    # The colleague has no connection, and exports its messages for a courier.
    colleague.stop()
    export_path = str(environment.root / "courier.ndjson")
    run_json_command(colleague, "send", "Exercise", "Drill starts", "--urgent")
    run_json_command(colleague, "export", export_path)

    run_json_command(reader, "group", "leave", "Exercise")
    wait_for_membership(reader, old_group_id, "removed")
    wait_until_uploaded(reader)
    if not is_control:
        run_json_command(reader, "storage", "delete-conversation", "Exercise")

    follow_log = environment.root / "follow.log"
    after = str(reader.get_status()["sequence"])
    command = [
        environment.binary,
        "follow",
        "--data-dir",
        str(reader.data_directory),
        "--after",
        after,
    ]
    follower = environment.start_process(command, follow_log)
    time.sleep(1)
    require(follower.is_running(), f"hoska follow did not start: {follow_log.read_text()}")
    run_json_command(reader, "import", export_path)

    colleague.start()
    run_json_command(colleague, "send", "Flood", LIVE_TEXT, "--urgent", "--wait")
    wait_until(
        lambda: LIVE_TEXT in get_texts(reader, live_group_id), "the reader has the live message", 20
    )
    time.sleep(2)

    failures = []
    urgent = run_command(reader, "urgent")
    if urgent.returncode != 0 or LIVE_TEXT not in urgent.stdout:
        failures.append(
            f"`hoska urgent` exited with {urgent.returncode}, stdout {urgent.stdout!r}, "
            f"{urgent.stderr!r}"
        )
    if not follower.is_running() or LIVE_TEXT not in follow_log.read_text():
        failures.append(f"`hoska follow` ended with {follow_log.read_text()!r}")
    if failures:
        return f"`hoska urgent` and `hoska follow` print {LIVE_TEXT!r}", " and ".join(failures)
    return None


run_scenario(check_commands)
