#!/usr/bin/env python3
"""During a catch-up, an urgent reply in a long thread takes over 10 s. Requires root.

With --control, the urgent message is not a reply.
"""

import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

THREAD_LENGTH, BACKLOG_LENGTH = 50, 4000


def run_catch_up(environment, is_control):
    network = Network(environment)
    recipient, sender = (network.create_device(name).start() for name in ("recipient", "sender"))
    group_id = sender.create_group("group", [recipient])
    wait_until(lambda: group_id in recipient.get_group_names(), "the recipient has joined")
    recipient.stop()
    parent_id = None
    for _ in range(THREAD_LENGTH):
        parent_id = sender.wait_until_saved(
            sender.send_message(group_id, "reply", parent=parent_id)
        )["event_id"]
    sender.wait_until_saved(
        sender.send_batch(group_id, [os.urandom(150).hex() for _ in range(BACKLOG_LENGTH)])[-1]
    )
    recipient.host.set_rate(250)
    recipient.start()
    time.sleep(4)
    start_time = time.monotonic()
    sender.send_message(
        group_id, "urgent message", urgent=True, parent=None if is_control else parent_id
    )
    while (
        not recipient.request_json("GET", "/v1/urgent")["count"]
        and time.monotonic() < start_time + 70
    ):
        time.sleep(0.2)
    delay_s = time.monotonic() - start_time
    return (
        "delivery within 10 s",
        "delivery within 10 s" if delay_s <= 10 else f"delivery after {delay_s:.0f} s",
    )


run_scenario(run_catch_up)
