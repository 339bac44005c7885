"""A removal must not mark the saved messages that precede expired ones which the reader lacks."""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 20


def check_marks(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    admin, target, reader, joiner = (
        network.create_device(name).start() for name in ("admin", "target", "reader", "joiner")
    )
    group_id, target_id = admin.create_group("Water", [reader]), target.get_user_id()
    admin.add_members(group_id, [target], role="admin")
    target.wait_until_joined(group_id)
    reader.wait_until_joined(group_id)
    admin.wait_until_all_saved()
    admin.stop()

    target.send_batch(group_id, [f"report {index}" for index in range(MESSAGE_COUNT)])
    require(poll_until(lambda: len(reader.get_texts(group_id)) == MESSAGE_COUNT, 10), "no delivery")
    reader.stop()
    target.send_batch(group_id, [f"missed {index}" for index in range(3)])
    # This rotates the key, so that the messages so far can expire.
    target.add_members(group_id, [joiner])
    if not is_control:
        target.send_message(group_id, "under the current key")
    target.wait_until_all_saved()
    time.sleep(1.5)
    target.stop()
    joiner.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    expired_counts = [relay.get_metrics()["expired_events_total"] for relay in network.relays]
    require(all(expired_counts), "nothing has expired")

    admin.start()
    reader.start()
    path = f"/v1/groups/{group_id}"
    require(poll_until(lambda: admin.request_json("GET", path)["missed_count"], 10), "no count")
    admin.remove_member(group_id, target_id)
    require(
        poll_until(lambda: target_id not in reader.get_member_roles(group_id), 15),
        "the reader has not applied the removal",
    )

    def count_marked() -> int:
        return sum(message["after_removal"] for message in reader.get_messages(group_id))

    if not poll_until(count_marked, 12) or poll_until(lambda: not count_marked(), 25):
        return None
    return f"expected: no saved message is marked; got: {count_marked()} of {MESSAGE_COUNT}"


if __name__ == "__main__":
    run_script(check_marks)
