"""A busy group still blocks urgent sends of other groups on a 2G link with a realistic delay.

Three senders each have 50 kbit/s, a round trip of 1.5 s and a buffer of 2 s. One group has 40
messages per second. Each sender writes two urgent messages to a quiet group. `--control` sends 2
per second.
"""

import os
import time

from support.client import Environment, wait_until
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 1.5))
BUFFER_S = float(os.environ.get("BUFFER_S", 2))
SENDER_COUNT, SEND_TIMES_S, END_TIME_S, DEADLINE_S = 3, (20, 35), 80, 10


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    coordinator = cluster.create_device("coordinator").start()
    senders = [
        RemoteDevice(cluster.create_device(f"sender{index}"), Link()).start()
        for index in range(SENDER_COUNT)
    ]
    busy_id, quiet_id = (coordinator.create_group(name, senders) for name in ("busy", "quiet"))
    for sender in senders:
        wait_until(lambda: len(sender.get_group_names()) == 2, f"{sender.name} has joined")
        sender.stop()
        sender.link.set_profile(ROUND_TRIP_S, 5e4, 5e4)
        sender.link.buffer_s = BUFFER_S
        sender.start()
    for sender in senders:
        wait_until_caught_up(sender)

    rate, busy_count, start_time = 2 if is_control else 40, 0, time.monotonic()
    due_times_s, send_times_s, delays_s = list(SEND_TIMES_S), {}, {}
    while due_times_s or len(delays_s) < len(send_times_s):
        if (elapsed_s := time.monotonic() - start_time) > END_TIME_S:
            break
        if due_count := int(rate * elapsed_s) - busy_count:
            coordinator.send_batch(busy_id, ["x" * 200] * due_count)
            busy_count += due_count
        if due_times_s and elapsed_s >= due_times_s[0]:
            due_time_s = due_times_s.pop(0)
            for sender in senders:
                send_times_s[text := f"{sender.name} {due_time_s}"] = time.monotonic() - start_time
                sender.send_message(quiet_id, text, urgent=True)
        for text in list_texts(coordinator, quiet_id):
            delays_s.setdefault(text, round(time.monotonic() - start_time - send_times_s[text], 1))
        time.sleep(0.25)
    results = [delays_s.get(text) for text in sorted(send_times_s)]
    return (
        all(delay_s is not None and delay_s <= DEADLINE_S for delay_s in results),
        f"expected every delivery within {DEADLINE_S} s, got {results}",
    )


run_scenario(run_test)
