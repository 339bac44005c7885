"""With retention, replacing the disks one at a time must keep a message that is younger than the
period.
"""

import shutil
import time

from support.client import Environment, require, wait_until
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

GROUP_COUNT = 250


def check_late_messages(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start()
    network.run("set-retention", "--days", 30)
    network.run("publish")
    admin, sender, reader, leaver = (
        network.create_device(name).start() for name in ("admin", "sender", "reader", "leaver")
    )
    group_ids = [
        admin.create_group(f"Group {index}", [sender, reader, leaver])
        for index in range(GROUP_COUNT)
    ]
    for device in (sender, reader):
        wait_until(
            lambda device=device: len(device.get_group_names()) == GROUP_COUNT,
            "all groups are joined",
            30,
        )
    leaver_id = leaver.get_user_id()
    for device in (sender, reader, leaver):
        device.stop()

    # An export seals the sender's drafts under the first key, which a removal then replaces.
    sender.start(offline=True)
    for group_id in group_ids:
        sender.send_message(group_id, "late")
        admin.send_message(group_id, "early")
    sender.export_lines()
    sender.stop()
    admin.wait_until_all_saved()
    admin.request_json("DELETE", f"/v1/users/{leaver_id}/memberships")
    admin.wait_until_all_saved()
    time.sleep(2)
    admin.stop()

    def advance_days(day_count: int) -> None:
        clock.advance_hours(24 * day_count)
        time.sleep(3)
        network.wait_until_ready()

    advance_days(31)
    require(
        network.relays[0].get_metrics()["expired_events_total"] >= GROUP_COUNT,
        "the first epochs did not expire",
    )
    sender.start().wait_until_all_saved()
    time.sleep(2)
    sender.stop()
    advance_days(8)

    def is_replicated() -> bool:
        return all(
            relay.get_status()["under_replicated_partition_count"] == 0 for relay in network.relays
        )

    # The control restarts the relays with their disks.
    for relay in network.relays:
        relay.stop()
        if not is_control:
            shutil.rmtree(relay.data_directory)
        relay.start()
        network.wait_until_ready()
        wait_until(is_replicated, "nothing is under-replicated", 30)
        time.sleep(2)

    def count_late_messages() -> int:
        return sum("late" in reader.get_texts(group_id) for group_id in group_ids)

    reader.start()
    if poll_until(lambda: count_late_messages() == GROUP_COUNT, 20):
        return None
    return (
        f"expected: {GROUP_COUNT} messages that were saved 8 days ago, with a retention of "
        f"30; got: {count_late_messages()}"
    )


if __name__ == "__main__":
    run_script(check_late_messages)
