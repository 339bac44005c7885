#!/usr/bin/env python3
"""Two homes skip a saved, unexpired late message, so some devices never get it from the third.

One was down for eight days, and the other is a home again after a lost relay's removal. With
--control, the first is down for six days, which is under a quarter of the retention period.
"""

from __future__ import annotations

import time

from support.client import Environment, require, wait_until
from support.common import RelayClock, poll_until, run_script
from support.operator import Network, Relay, UpgradableDevice

READER_COUNT = 16
PROBE_COUNT = 20


def get_event_count(relay: Relay) -> int:
    return relay.get_status()["event_count"]


def remove_lost_relay(network: Network, relay: Relay) -> None:
    relay.process.kill()
    network.run("remove-relay", relay.address)
    network.run("publish")
    network.wait_until_ready()


def add_home(network: Network) -> Relay:
    """Add one relay that is a home of the only group."""
    while True:
        (relay,) = network.add_relays(1)
        wait_until(relay.start().is_ready, "the added relay is ready", 30)
        network.run("publish")
        network.wait_until_ready()
        if get_event_count(relay) > 100:
            return relay
        remove_lost_relay(network, relay)


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    admin, sender = (network.create_device(name).start() for name in ("admin", "sender"))
    readers = [network.create_device(f"reader{index}").start() for index in range(READER_COUNT)]
    group_id = admin.create_group("Water", [sender, *readers])
    for device in (sender, *readers):
        device.wait_until_joined(group_id)
        device.stop()
    operation_id = sender.start(offline=True).send_message(group_id, "late")
    sender.export_lines()
    sender.stop()
    admin.send_batch(group_id, [f"message {index}" for index in range(600)])
    admin.wait_until_all_saved()
    time.sleep(2)
    admin.stop()
    clock.advance_hours(31 * 24)
    wait_until(
        lambda: all(relay.get_metrics()["expired_events_total"] for relay in network.relays),
        "every relay has deleted events",
    )
    time.sleep(3)
    network.wait_until_ready()

    first_relays, added_home = list(network.relays), add_home(network)
    event_counts = {relay: get_event_count(relay) for relay in first_relays}
    admin.start().send_batch(group_id, [f"probe {index}" for index in range(PROBE_COUNT)])
    admin.wait_until_all_saved()
    admin.stop()
    time.sleep(2)
    absent_home, surviving_home = (
        relay
        for relay, count in event_counts.items()
        if get_event_count(relay) >= count + PROBE_COUNT
    )

    absent_home.stop()
    operation = sender.start().wait_until_saved(operation_id, 30)
    require(set(operation["relays"]) == {added_home.id, surviving_home.id}, "a stand-in has signed")
    sender.stop()
    clock.advance_hours((6 if is_control else 8) * 24)
    time.sleep(3)
    absent_home.start()
    network.wait_until_ready()
    remove_lost_relay(network, added_home)
    for reader in readers:
        reader.start()

    def list_lacking_readers() -> list[UpgradableDevice]:
        return [reader for reader in readers if "late" not in reader.get_texts(group_id)]

    if poll_until(lambda: not list_lacking_readers(), 45):
        return None
    states = [
        (
            reader.request_json("GET", "/v1/connectivity")["is_caught_up"],
            reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"],
            len(reader.get_texts(group_id)),
        )
        for reader in list_lacking_readers()
    ]
    return (
        f"expected the saved message on {READER_COUNT} readers; {len(states)} lack it after 45 s, "
        f"with (is_caught_up, missed_count, message count) {states}\n"
        + network.run_cluster_status().stdout
    )


if __name__ == "__main__":
    run_script(check)
