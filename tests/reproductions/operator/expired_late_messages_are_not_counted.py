"""`missed_count` must include late messages that expired after the rest of their epoch."""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

EARLY_COUNT, LATE_COUNT = 20, 5


def check_missed_count(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    reader, sender, joiner = (
        network.create_device(name).start() for name in ("reader", "sender", "joiner")
    )

    def pass_retention_period() -> None:
        time.sleep(1.5)
        clock.advance_hours(31 * 24)
        time.sleep(3)
        network.wait_until_ready()

    group_id = reader.create_group("Water", [sender])
    sender.wait_until_joined(group_id)
    sender.stop()
    sender.start(offline=True).send_batch(group_id, [f"late {it}" for it in range(LATE_COUNT)])
    sender.export_lines()
    sender.stop()
    reader.send_batch(group_id, [f"early {index}" for index in range(EARLY_COUNT)])
    # This rotates the key, so that the messages can expire.
    reader.add_members(group_id, [joiner])
    reader.wait_until_all_saved()
    reader.stop()
    joiner.stop()
    # In the control, the early and the late messages expire together.
    if not is_control:
        pass_retention_period()
    sender.start().wait_until_all_saved()
    sender.stop()
    pass_retention_period()
    expired_counts = {relay.get_metrics()["expired_events_total"] for relay in network.relays}
    require(min(expired_counts) >= EARLY_COUNT + LATE_COUNT, f"{expired_counts} have expired")

    def get_missed_count() -> int:
        return reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]

    reader.start()
    if poll_until(lambda: get_missed_count() == LATE_COUNT, 12):
        return None
    require(len(reader.get_texts(group_id)) == EARLY_COUNT, "the reader has late messages")
    return f"expected: missed_count {LATE_COUNT}; got: {get_missed_count()}"


if __name__ == "__main__":
    run_script(check_missed_count)
