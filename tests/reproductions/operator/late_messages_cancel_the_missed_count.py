"""Messages that a device seals offline must not offset the expired messages that it has missed."""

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
    admin, target, reader, joiner = (
        network.create_device(name).start() for name in ("admin", "target", "reader", "joiner")
    )
    group_id, target_id = admin.create_group("Water", [target]), target.get_user_id()
    admin.add_members(group_id, [reader], role="admin")
    target.wait_until_joined(group_id)
    reader.wait_until_joined(group_id)
    admin.wait_until_all_saved()
    admin.stop()

    # In the dead zone, an export seals the admin's messages. In the control they stay drafts.
    admin.start(offline=True)
    admin.send_batch(group_id, [f"field note {index}" for index in range(MESSAGE_COUNT)])
    if not is_control:
        admin.export_lines()
    admin.stop()
    target.send_batch(group_id, [f"report {index}" for index in range(MESSAGE_COUNT)])
    target.wait_until_all_saved()
    require(poll_until(lambda: len(reader.get_texts(group_id)) == MESSAGE_COUNT, 10), "no delivery")
    # This rotates the key, so that the target's messages can expire.
    reader.add_members(group_id, [joiner])
    reader.wait_until_all_saved()
    time.sleep(1.5)
    for device in (target, reader, joiner):
        device.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    expired_counts = {relay.get_metrics()["expired_events_total"] for relay in network.relays}
    require(expired_counts == {MESSAGE_COUNT}, f"the relays have deleted {expired_counts} events")

    def get_missed_count() -> int:
        return admin.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]

    def count_marked() -> int:
        return sum(message["after_removal"] for message in reader.get_messages(group_id))

    admin.start().wait_until_all_saved()
    poll_until(lambda: get_missed_count() == MESSAGE_COUNT, 10)
    missed_count = get_missed_count()
    lacking_count = 2 * MESSAGE_COUNT - len(admin.get_texts(group_id))
    reader.start()
    admin.remove_member(group_id, target_id)
    require(
        poll_until(lambda: target_id not in reader.get_member_roles(group_id), 15),
        "the reader has not applied the removal",
    )
    if not poll_until(count_marked, 8) and missed_count == lacking_count:
        return None
    return (
        f"expected: missed_count {lacking_count}, and no mark after the removal; got: missed_count "
        f"{missed_count}, and {count_marked()} of the target's {MESSAGE_COUNT} saved "
        "messages marked"
    )


if __name__ == "__main__":
    run_script(check_missed_count)
