"""A joiner fetches ten ancestors per second, and cannot save a reply once the rest has expired.

With `--control`, the joiner stays connected for 20 s instead of 3 s.
"""

import time

from support.client import Environment, wait_until
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

THREAD_DEPTH = 120


def check_reply(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    author, joiner = (network.create_device(name).start() for name in ("author", "joiner"))
    group_id, parent_id = author.create_group("Water", []), None
    for index in range(THREAD_DEPTH + 1):
        if index == THREAD_DEPTH:
            author.add_members(group_id, [joiner])
        operation_id = author.send_message(group_id, str(index), parent=parent_id)
        parent_id = author.wait_until_saved(operation_id)["event_id"]
    author.send_batch(group_id, [f"message {index}" for index in range(600)])
    author.wait_until_all_saved()
    joiner.wait_until_joined(group_id)
    wait_until(lambda: len(joiner.get_texts(group_id)) == 601, "the joiner has its messages")
    time.sleep(20 if is_control else 3)
    author.stop()
    joiner.stop()

    clock.advance_hours(31 * 24)
    for relay in network.relays:
        wait_until(lambda: relay.get_metrics()["expired_events_total"], "it has expired", 30)
    network.wait_until_ready()
    operation_id = joiner.start().send_message(group_id, "reply", parent=parent_id)
    if poll_until(lambda: joiner.get_operation(operation_id)["state"] == "saved", 30):
        return None
    operation = joiner.get_operation(operation_id)
    return f"expected `saved`; got {operation['state']}: {operation['error']}"


if __name__ == "__main__":
    run_script(check_reply)
