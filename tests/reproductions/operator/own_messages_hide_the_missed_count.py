#!/usr/bin/env python3
"""`missed_count` must count expired messages although the device has sealed others in their epoch.

With --control, the reader's drafts are not exported, so it seals them under the current key.
"""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 20


def check_missed_count(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader, joiner = (
        network.create_device(name).start() for name in ("sender", "reader", "joiner")
    )
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()
    sender.send_batch(group_id, [f"missed {index}" for index in range(MESSAGE_COUNT)])
    sender.add_members(group_id, [joiner])  # Any rotation ends the epoch.
    sender.wait_until_all_saved()
    time.sleep(1.5)
    sender.stop()

    reader.start(offline=True)
    reader.send_batch(group_id, [f"own {index}" for index in range(MESSAGE_COUNT)])
    if not is_control:
        reader.export_lines()
    reader.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    expired_counts = [relay.get_metrics()["expired_events_total"] for relay in network.relays]
    require(all(expired_counts), "nothing has expired")

    def get_counts() -> tuple[int, int]:
        shown_count = sum(text.startswith("missed") for text in reader.get_texts(group_id))
        return shown_count, reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]

    reader.start().wait_until_all_saved()
    if poll_until(lambda: sum(get_counts()) == MESSAGE_COUNT, 20):
        return None
    shown_count, missed_count = get_counts()
    return f"expected: missed_count {MESSAGE_COUNT - shown_count}; got: {missed_count}"


if __name__ == "__main__":
    run_script(check_missed_count)
