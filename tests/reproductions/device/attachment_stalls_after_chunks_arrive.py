"""A download that was requested before its chunks reached the relays stays at status 202 after they
have.
"""

import os
import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    request_attachment,
    run_scenario,
    send_file,
    wait_for_group,
    wait_until_all_saved,
)

SENDER_OUTAGE_S = 0 if IS_CONTROL else 50
DEADLINE_S = 10


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("sender", "recipient"))
    group_id = sender.create_group("files", [recipient])
    wait_for_group([recipient], group_id)
    wait_until_all_saved(sender)

    # The message has a higher priority than its chunks, so it is uploaded first.
    content = os.urandom(16 << 20)
    operation_id = send_file(sender, group_id, content)
    message = wait_until(
        lambda: recipient.get_messages(group_id), "the message arrives", 20, 0.001
    )[0]
    sender.process.kill()

    def poll_attachment() -> tuple[int, bytes]:
        return request_attachment(recipient, group_id, message["event_id"])

    outage_end = time.monotonic() + SENDER_OUTAGE_S
    while time.monotonic() < outage_end:
        require(poll_attachment()[0] == 202, "the upload finished before the sender was killed")
        time.sleep(0.5)
    sender.start().wait_until_saved(operation_id, 30)
    saved_time, progress_time, progress = time.monotonic(), time.monotonic(), poll_attachment()[1]
    longest_stall_s, stalled_progress = 0.0, progress
    while (response := poll_attachment())[0] != 200 and time.monotonic() - saved_time < 55:
        if response[1] != progress:
            progress_time, progress = time.monotonic(), response[1]
        if time.monotonic() - progress_time > longest_stall_s:
            longest_stall_s, stalled_progress = time.monotonic() - progress_time, progress
        time.sleep(0.2)
    download_s = time.monotonic() - saved_time
    print(
        f"status {response[0]} {download_s:.1f} s after the file was saved; longest stall "
        f"{longest_stall_s:.1f} s"
    )
    if longest_stall_s > DEADLINE_S or response[0] != 200:
        raise PromiseViolation(
            f"expected: progress within {DEADLINE_S} s of the file being saved; got: "
            "repeated GETs returned "
            f"{stalled_progress.decode()} for {longest_stall_s:.1f} s, and status "
            f"{response[0]} after {download_s:.1f} s"
        )
    require(response[1] == content, "the downloaded file differs")


run_scenario(run)
