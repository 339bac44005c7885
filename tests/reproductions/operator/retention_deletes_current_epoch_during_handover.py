"""Former homes must keep a group's current epoch until the new homes have copied it."""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 20


def check_handover(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start()
    network.run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (
        network.create_device("sender").start(),
        network.create_device("reader").start(),
    )
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.wait_until_all_saved()
    reader.stop()
    sender.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    sender.wait_until_all_saved()
    sender.stop()

    # The group is quiet for 31 days. Its only epoch is the current one, so the sweep keeps it.
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    old_relays = list(network.relays)
    require(
        all(relay.get_metrics()["expired_events_total"] == 0 for relay in old_relays),
        "a home deleted events",
    )

    # The network moves to three new machines, which come up one hour after `publish`. In the
    # control they are up before.
    new_relays = network.add_relays(3)
    for relay in old_relays:
        network.run("drain-relay", relay.address)
    if is_control:
        for relay in new_relays:
            relay.start()
    network.run("publish", check=False)
    time.sleep(5)
    clock.advance_hours(1)
    time.sleep(3)
    if not is_control:
        for relay in new_relays:
            relay.start()
    network.wait_until_ready()

    reader.start()
    if poll_until(lambda: len(reader.get_messages(group_id)) == MESSAGE_COUNT, 20):
        return None
    missed_count = reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]
    return (
        f"expected: {MESSAGE_COUNT} saved messages of the current epoch; got: "
        f"{len(reader.get_messages(group_id))} "
        f"with missed_count {missed_count}, while all six relays are running and `cluster "
        "status` exits with "
        f"{network.run_cluster_status().returncode}"
    )


if __name__ == "__main__":
    run_script(check_handover)
