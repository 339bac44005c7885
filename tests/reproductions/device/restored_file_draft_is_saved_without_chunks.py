"""A restored file draft becomes `saved`, and loses its bytes, although relays lack chunks of the
shown message.
"""

import os
import time

from support.client import Device, Environment, require, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    request_attachment,
    request_status,
    run_command,
    run_scenario,
    send_file,
    wait_for_group,
    wait_until_all_saved,
)

DOWNLOAD_TIMEOUT_S = 40


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    phone, recipient, joiner = (
        cluster.create_device(name).start() for name in ("phone", "recipient", "joiner")
    )
    group_id = recipient.create_group("files", [phone])
    wait_for_group([phone], group_id)
    wait_until_all_saved(phone)
    phone.stop()
    content = os.urandom(16 << 20)
    operation_id = send_file(phone.start(offline=True), group_id, content)
    phone.stop()
    backup_directory = environment.allocate_path("backup")
    run_command(
        environment, "backup", "--data-dir", phone.data_directory, "--passphrase", backup_directory
    )

    # The phone connects. Its message goes ahead of the chunks, and the phone is lost during their
    # upload.
    phone.start()
    wait_until(lambda: recipient.get_messages(group_id), "the message arrives", 20, 0.001)
    if IS_CONTROL:
        phone.wait_until_saved(operation_id, 30)
    phone.process.kill()
    # After a membership change, the restored device always downloads the messages before it seals.
    recipient.add_members(group_id, [joiner])

    restored = Device(environment, "restored")
    run_command(environment, "restore", "--data-dir", restored.data_directory, backup_directory)
    operation = restored.start().wait_until_saved(operation_id, 30)
    wait_until_all_saved(restored)
    time.sleep(2)
    messages = recipient.get_messages(group_id)
    require(len(messages) == 1, f"the recipient lists {len(messages)} messages")
    event_id = messages[0]["event_id"]
    print("the saved operation has the shown event:", operation["event_id"] == event_id)

    deadline = time.monotonic() + DOWNLOAD_TIMEOUT_S
    while (response := request_attachment(recipient, group_id, event_id))[0] != 200:
        if time.monotonic() > deadline:
            draft_status, _ = request_status(
                restored, "GET", f"/v1/operations/{operation_id}/attachment"
            )
            sender_status, _ = request_attachment(restored, group_id, event_id)
            raise PromiseViolation(
                "expected: the file of a saved operation can be downloaded; got: "
                f"{response[1].decode()} after "
                f"{DOWNLOAD_TIMEOUT_S} s; on the sender, the attachment returns "
                f"{sender_status} and the draft's file {draft_status}"
            )
        time.sleep(0.5)
    require(response[1] == content, "the downloaded file differs")


run_scenario(run)
