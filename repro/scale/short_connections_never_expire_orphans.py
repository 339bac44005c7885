"""Connected time is discarded at each disconnection, so a device with short connections keeps its
orphans for ever.
"""

import time

from support import (
    IS_CONTROL,
    SECONDS_PER_DAY,
    DeviceClock,
    create_orphans,
    get_connectivity,
    list_missing,
    run_scenario,
)

from client import Environment, wait_until

MESSAGE_COUNT = 300
CONNECTION_DURATION_S = 30 * 60
CONNECTED_DAY_COUNT = 9


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster()
    _, _, recipient = create_orphans(cluster, MESSAGE_COUNT)
    clock = DeviceClock(recipient)
    clock.start_device()
    clock.start_traffic_source(cluster)
    wait_until(
        lambda: recipient.get_status()["held"] >= MESSAGE_COUNT, "the recipient holds the messages"
    )
    for index in range(CONNECTED_DAY_COUNT * SECONDS_PER_DAY // CONNECTION_DURATION_S):
        wait_until(
            lambda: get_connectivity(recipient)["is_caught_up"],
            "the recipient is caught up",
            30,
            0.005,
        )
        clock.advance_time(CONNECTION_DURATION_S, 0.05)
        if not IS_CONTROL:
            # A suspension of one minute: the wall clock advances, and the monotonic clock does not.
            clock.add_offsets(0, wall_s=60)
            recipient.get_status()
            time.sleep(0.05)
        if index % 48 == 47:
            request_counts = [root["request_count"] for root in list_missing(recipient)]
            print(
                f"day {index // 48 + 1}: held={recipient.get_status()['held']}, "
                f"request_count={request_counts}"
            )
    time.sleep(2)
    status, request_counts = (
        recipient.get_status(),
        [root["request_count"] for root in list_missing(recipient)],
    )
    return status["expired"] >= MESSAGE_COUNT, (
        f"expected expired={MESSAGE_COUNT} after {CONNECTED_DAY_COUNT} days of connected time, "
        f"got expired={status['expired']}, held={status['held']} and request_count={request_counts}"
    )


run_scenario(run)
