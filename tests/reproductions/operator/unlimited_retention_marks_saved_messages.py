"""A removal must not mark saved messages that expired before retention was switched off."""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 600


def check_marks(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    admin, target, reader = (
        network.create_device(name).start() for name in ("admin", "target", "reader")
    )
    group_id, target_id = admin.create_group("Water", [target, reader]), target.get_user_id()
    target.wait_until_joined(group_id)
    reader.wait_until_joined(group_id)
    admin.wait_until_all_saved()
    admin.stop()
    target.send_batch(group_id, [f"report {index}" for index in range(100)])
    target.wait_until_all_saved()
    require(poll_until(lambda: len(reader.get_texts(group_id)) == 100, 10), "no delivery")
    # These rotate the key, so that the target's messages can expire.
    reader.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    reader.wait_until_all_saved()
    time.sleep(1.5)
    target.stop()
    reader.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    expired_counts = [relay.get_metrics()["expired_events_total"] for relay in network.relays]
    require(all(expired_counts), "nothing has expired")
    network.run("set-retention", *(["--days", 3650] if is_control else ["--unlimited"]))
    network.run("publish")

    admin.start()
    reader.start()
    time.sleep(4)
    admin.remove_member(group_id, target_id)
    require(
        poll_until(lambda: target_id not in reader.get_member_roles(group_id), 15),
        "the reader has not applied the removal",
    )

    def count_marked() -> int:
        return sum(message["after_removal"] for message in reader.get_messages(group_id))

    if not poll_until(count_marked, 10):
        return None
    missed_count = admin.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]
    return (
        f"expected: no saved message is marked; got: {count_marked()} of the target's 100 are "
        f"after_removal, and the admin's missed_count is {missed_count}"
    )


if __name__ == "__main__":
    run_script(check_marks)
