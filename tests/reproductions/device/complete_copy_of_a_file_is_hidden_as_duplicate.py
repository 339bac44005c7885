"""A restored device repeats a file send with its key. Members hide that saved copy, and show one
without chunks.
"""

import os
import time

from support.client import Device, Environment, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    request_attachment,
    run_command,
    run_scenario,
    send_file,
    wait_for_group,
    wait_until_all_saved,
)

DOWNLOAD_TIMEOUT_S = 30
KEY_PARAMETER = "&idempotency_key=report-1"


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    phone, recipient = (cluster.create_device(name).start() for name in ("phone", "recipient"))
    group_id = recipient.create_group("files", [phone])
    wait_for_group([phone], group_id)
    wait_until_all_saved(phone)
    backup_directory = environment.allocate_path("backup")
    run_command(
        environment, "backup", "--data-dir", phone.data_directory, "--passphrase", backup_directory
    )

    content = os.urandom(16 << 20)
    operation_id = send_file(phone, group_id, content, KEY_PARAMETER)
    wait_until(lambda: recipient.get_messages(group_id), "the message arrives", 20, 0.001)
    if IS_CONTROL:
        phone.wait_until_saved(operation_id, 30)
    phone.process.kill()

    restored = Device(environment, "restored")
    run_command(environment, "restore", "--data-dir", restored.data_directory, backup_directory)
    restored.start()
    wait_until(lambda: restored.get_messages(group_id), "the restored device has caught up")
    time.sleep(1)
    restored.wait_until_saved(send_file(restored, group_id, content, KEY_PARAMETER), 30)
    time.sleep(2)

    deadline = time.monotonic() + DOWNLOAD_TIMEOUT_S
    while True:
        responses = [
            request_attachment(recipient, group_id, it["event_id"])
            for it in recipient.get_messages(group_id)
        ]
        if (200, content) in responses:
            return
        if time.monotonic() > deadline:
            raise PromiseViolation(
                "expected: a listed message has the file of the saved operation; "
                "got: the listed messages return "
                f"{[(status, body[:60]) for status, body in responses]}"
            )
        time.sleep(0.5)


run_scenario(run)
