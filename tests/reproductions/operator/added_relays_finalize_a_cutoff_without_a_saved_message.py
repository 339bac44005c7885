"""Relays that are added during an outage let a removal mark a message that was saved before it."""

from __future__ import annotations

import time

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network

# Which relays store a group is random, so some groups must have the placement that shows the bug.
GROUP_COUNT = 24
# A restarted relay counts after 10 s while others are down, and a review follows within seconds.
SETTLING_TIME_S = 15


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, 6).start()
    admin, target = (network.create_device(name).start() for name in ("admin", "target"))
    group_ids = [admin.create_group(f"group {index}", [target]) for index in range(GROUP_COUNT)]
    for group_id in group_ids:
        target.wait_until_joined(group_id)
    admin.wait_until_all_saved()
    target_id = target.get_user_id()
    admin.stop()

    other_relays, storing_relays = network.relays[:4], network.relays[4:]
    for relay in other_relays:
        relay.stop()
    for operation_id in [target.send_message(group_id, "before") for group_id in group_ids]:
        target.wait_until_saved(operation_id, 40)
    target.stop()
    for relay in storing_relays:
        relay.stop()
    for relay in other_relays:
        relay.start()
    time.sleep(SETTLING_TIME_S)

    admin.start()
    for group_id in group_ids:
        admin.remove_member(group_id, target_id)
    admin.wait_until_all_saved()
    if not is_control:
        for relay in network.add_relays(6):
            relay.start()
        network.run("publish", check=False)
    time.sleep(SETTLING_TIME_S)
    for relay in storing_relays:
        relay.start()
    wait_until(lambda: all(map(admin.get_messages, group_ids)), "admin has the messages", 60, 0.5)

    def count_marks() -> int:
        return sum(admin.get_messages(group_id)[0]["after_removal"] for group_id in group_ids)

    if poll_until(lambda: count_marks() == 0, 20):
        return None
    return f"expected no mark, got after_removal in {count_marks()} of {GROUP_COUNT} groups"


run_script(check)
