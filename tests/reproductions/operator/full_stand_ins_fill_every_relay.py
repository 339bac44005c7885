"""Full stand-ins copy what they have saved to the next ones, until every relay is full."""

import time

from support.client import Environment
from support.common import poll_until, run_script
from support.operator import Network

RELAY_COUNT = 9
MAX_STORED_BYTES = 300_000


def check_space(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, RELAY_COUNT)
    for relay in network.relays:
        config = relay.config_file.read_text().partition("[limits]")[0]
        relay.config_file.write_text(f"{config}\n[limits]\nmax_stored_bytes = {MAX_STORED_BYTES}\n")
    network.start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    busy_group_id = sender.create_group("Busy", [reader])
    other_group_id = sender.create_group("Other", [reader])
    reader.wait_until_joined(other_group_id)

    def count_full_relays() -> int:
        return sum(relay.get_status()["is_full"] for relay in network.relays)

    # The control stops when the three homes are full, and the test when two stand-ins are too.
    message_count = 0
    while count_full_relays() < (3 if is_control else 5):
        sender.wait_until_saved(sender.send_message(busy_group_id, "x" * 8000), 30)
        message_count += 1
        time.sleep(0.05)
    sender.stop()
    time.sleep(5)
    sizes = sorted(relay.get_status()["stored_bytes"] for relay in network.relays)
    print(f"{message_count} messages of 8,000 bytes; stored_bytes: {sizes}")

    operation_id = reader.send_message(other_group_id, "help", urgent=True)
    if poll_until(lambda: reader.get_operation(operation_id)["state"] == "saved", 20):
        return None
    operation = reader.get_operation(operation_id)
    return (
        f"expected 5 full relays and a saved message in another group, got {count_full_relays()} "
        f"of {RELAY_COUNT} and the state {operation['state']}: {operation['error']}"
    )


run_script(check_space)
