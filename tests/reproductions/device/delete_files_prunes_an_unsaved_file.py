"""Deleting a group's files deletes part of the user's own file whose operation is not saved."""

import os

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    request_attachment,
    request_status,
    run_scenario,
    send_file,
    transfer_events,
    wait_for_group,
    wait_until_all_saved,
)


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("sender", "recipient"))
    group_id = sender.create_group("files", [recipient])
    wait_for_group([recipient], group_id)
    wait_until_all_saved(sender)
    recipient.stop()
    content = os.urandom(16 << 20)
    operation_id = send_file(sender, group_id, content)
    wait_until(
        lambda: (
            sender.get_status()["unsaved"] < 900
            or sender.request_json("GET", "/v1/connectivity")["sent_bytes"] > 8 << 20
        ),
        "some chunks are saved",
        20,
        0.001,
    )
    sender.process.kill()

    operation = sender.start(offline=True).get_operation(operation_id)
    require(operation["state"] == "sealed", f"the operation is {operation['state']}")
    if not IS_CONTROL:
        print(request_status(sender, "DELETE", f"/v1/groups/{group_id}/files"))
    own_response = request_attachment(sender, group_id, operation["event_id"])
    transfer_events(sender, recipient.start(offline=True))
    imported_response = request_attachment(recipient, group_id, operation["event_id"])
    if own_response != (200, content) or imported_response != (200, content):
        raise PromiseViolation(
            "expected: the unsaved file stays on its sender and in its export; got: "
            f"{own_response[0]} "
            f"{own_response[1][:60]!r} on the sender, and {imported_response[0]} after an "
            "import of its export"
        )


run_scenario(run)
