"""`/ready` must not be 200 on a relay that reaches too few relays with space to save an event."""

import time

from support.client import Environment, require
from support.common import run_script, set_limit
from support.operator import Network


def check_readiness(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender = network.create_device("sender").start()
    group_id = sender.create_group("Water", [])
    sender.wait_until_saved(sender.send_message(group_id, "first"))
    # With one full relay, as in the control, two relays can still save events.
    for relay in network.relays[: 1 if is_control else 2]:
        relay.stop()
        relay.config_file.write_text(
            set_limit(relay.config_file.read_text(), "max_stored_bytes", 100)
        )
        relay.start()
    time.sleep(5)
    require(network.relays[0].get_status()["is_full"], "max_stored_bytes did not fill the relay")
    operation_id = sender.send_message(group_id, "second")
    time.sleep(12)
    operation, relay = sender.get_operation(operation_id), network.relays[2]
    if operation["state"] != "saved" and relay.is_ready():
        return (
            "expected: /ready 503 while no event can be saved; got: /ready 200 and "
            f"ready={relay.get_metrics()['ready']:g}, "
            f"with the operation {operation['state']} after 12 s ({operation['error']})"
        )
    return None


if __name__ == "__main__":
    run_script(check_readiness)
