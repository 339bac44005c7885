"""After one read of device.db fails with EIO, the running device never receives or sends again."""

import json
import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL
from support.device import (
    PromiseViolation,
    inject_fault,
    request_status,
    run_scenario,
    wait_for_group,
    wait_until_all_saved,
    wait_until_caught_up,
)

OBSERVATION_S = 30


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("sender", "recipient"))
    group_id = sender.create_group("relief", [recipient])
    wait_for_group([recipient], group_id)
    sender.send_batch(group_id, [f"history {index}" for index in range(100)])
    wait_until(lambda: len(recipient.get_messages(group_id)) == 100, "the history arrives")
    wait_until_all_saved(recipient)
    # The restart empties the page cache, so that listing the history reads the file.
    recipient.stop()
    wait_until_caught_up(recipient.start())
    time.sleep(2)

    def is_applied(operation: dict) -> bool:
        status, body = request_status(recipient, "GET", f"/v1/events/{operation['event_id']}")
        return status == 200 and json.loads(body)["state"] == "applied"

    live = sender.wait_until_saved(sender.send_message(group_id, "live message"))
    wait_until(lambda: is_applied(live), "the live message is applied")
    if not IS_CONTROL:
        with inject_fault(recipient, "device.db", "pread64", "EIO", "1") as trace_path:
            print("the read with the fault:", request_status(recipient, "GET", "/v1/feed")[0])
        require(
            trace_path.read_text().count("INJECTED") == 1, "expected exactly one injected error"
        )

    urgent = sender.wait_until_saved(sender.send_message(group_id, "evacuate", urgent=True))
    deadline, send_result = time.monotonic() + OBSERVATION_S, (0, "")
    while time.monotonic() < deadline:
        if not recipient.process.is_running():
            # Stopping is a valid reaction to an I/O error, because a supervisor or the user can see
            # it.
            recipient.start()
        send_result = request_status(
            recipient, "POST", f"/v1/groups/{group_id}/messages", {"text": "reply"}
        )
        if is_applied(urgent) and send_result[0] == 200:
            return
        time.sleep(1)
    was_applied = is_applied(urgent)
    recipient.stop()
    recipient.start()
    wait_until(lambda: is_applied(urgent), "a restart repairs the device")
    raise PromiseViolation(
        "expected: after one transient read error, the saved urgent message is applied "
        "within 10 s and sends work; "
        f"got: after {OBSERVATION_S} s applied={was_applied}, and a send returns "
        f"{send_result[0]} {send_result[1]}"
    )


run_scenario(run)
