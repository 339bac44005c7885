"""Events that distant stand-ins have saved are not found once those are full too."""

import time
from contextlib import ExitStack

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.operator import Network, Relay, ResizableDisk, enter_mount_namespace

MESSAGE_COUNT = 30


def check_delivery(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, 7)
    with ExitStack() as stack:
        disks = {
            relay: stack.enter_context(ResizableDisk(relay.data_directory, 1024))
            for relay in network.relays
        }
        return run_steps(network.start(), disks, is_control)


def run_steps(network: Network, disks: dict[Relay, ResizableDisk], is_control: bool) -> str | None:
    admin, reader, removed = (
        network.create_device(name).start() for name in ("admin", "reader", "removed")
    )
    group_id = admin.create_group("Water", [reader, removed])
    for device in (reader, removed):
        device.wait_until_joined(group_id)

    def save_messages(text: str, expected_holder_count: int) -> list[Relay]:
        """Return the relays that have stored the messages."""
        counts = {relay: relay.get_status()["event_count"] for relay in network.relays}
        admin.send_batch(group_id, [text] * MESSAGE_COUNT)
        admin.wait_until_all_saved()
        time.sleep(2)
        holders = [
            relay
            for relay, count in counts.items()
            if relay.get_status()["event_count"] >= count + MESSAGE_COUNT
        ]
        require(len(holders) == expected_holder_count, f"{text!r} has {len(holders)} holders")
        return holders

    def fill_disks(relays: list[Relay]) -> None:
        for relay in relays:
            disks[relay].resize(200)
        wait_until(lambda: all(it.get_status()["is_full"] for it in relays), "the disks are full")
        time.sleep(2)

    fill_disks(save_messages("on the homes", 3))
    fill_disks(save_messages("on the first stand-ins", 2))
    reader.stop()
    admin.remove_member(group_id, removed.get_user_id())
    distant_stand_ins = save_messages("distant", 2)
    admin.stop()
    if not is_control:
        fill_disks(distant_stand_ins)

    reader.start()
    poll_until(lambda: reader.get_texts(group_id).count("distant") == MESSAGE_COUNT, 40)
    received_count = reader.get_texts(group_id).count("distant")
    is_caught_up = reader.request_json("GET", "/v1/connectivity")["is_caught_up"]
    operation_id = reader.send_message(group_id, "secret")
    poll_until(lambda: reader.get_operation(operation_id)["state"] != "queued", 10)
    for disk in disks.values():
        disk.resize(1024)
    reader.wait_until_saved(operation_id, 40)
    removed.import_lines(reader.export_lines())
    is_leaked = "secret" in removed.get_texts(group_id)
    if received_count == MESSAGE_COUNT and not is_leaked:
        return None
    return (
        f"expected {MESSAGE_COUNT} saved messages from 7 reachable relays, got {received_count} "
        f"after 40 s (is_caught_up={is_caught_up}); the removed member reads on: {is_leaked}"
    )


enter_mount_namespace()
run_script(check_delivery)
