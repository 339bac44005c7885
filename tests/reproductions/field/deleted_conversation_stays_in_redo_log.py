"""`storage delete-conversation` leaves complete copies of the messages in the data directory.

`--control` keeps the device stopped while the messages are sent, and imports them from a file.
"""

import base64
import json

from support.client import Environment, wait_until
from support.common import IS_CONTROL
from support.field import (
    get_texts,
    run_cli,
    run_scenario,
    send_saved,
    wait_until_member,
    wait_until_uploaded,
)

MESSAGE_COUNT = 40


def run_deletion(environment: Environment):
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("sender", "recipient"))
    group_id = sender.create_group("Clinic", [recipient])
    wait_until_member(recipient, group_id)
    if IS_CONTROL:
        recipient.stop()
    event_ids = {
        send_saved(sender, group_id, f"Patient record {index}") for index in range(MESSAGE_COUNT)
    }
    lines = sender.export_lines()
    envelopes = [
        base64.b64decode(line["envelope"])
        for line in map(json.loads, lines)
        if line["id"] in event_ids
    ]
    if IS_CONTROL:
        run_cli(recipient, "import", "-", stdin=b"\n".join(lines).decode())
        recipient.start()
    wait_until(
        lambda: len(get_texts(recipient, group_id)) == MESSAGE_COUNT,
        "the recipient has all messages",
    )
    run_cli(recipient, "group", "leave", "Clinic")
    wait_until_uploaded(recipient)
    run_cli(recipient, "storage", "delete-conversation", "Clinic", "--force")
    recipient.stop()
    recipient.start()
    recipient.stop()

    copy_counts = {}
    for path in recipient.data_directory.iterdir():
        contents = path.read_bytes()
        if count := sum(envelope in contents for envelope in envelopes):
            copy_counts[path.name] = count
    return {"complete_copies": {}}, {"complete_copies": copy_counts}


run_scenario(run_deletion)
