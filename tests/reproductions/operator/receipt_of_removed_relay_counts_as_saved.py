"""A receipt of a relay that the device knows to be removed must not make an event saved."""

import shutil
import time

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check_receipts(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    destroyed, survivor, _ = network.relays
    sender = network.create_device("sender").start()
    group_id = sender.create_group("Water", [])
    sender.wait_until_saved(sender.send_message(group_id, "first"))
    time.sleep(2)
    for relay in network.relays[1:]:
        relay.stop()
    # In the control the first relay is destroyed before it signs a receipt.
    if is_control:
        destroyed.stop()
    operation_id = sender.send_message(group_id, "second")
    if not is_control:
        wait_until(
            lambda: sender.get_operation(operation_id)["relays"] == [destroyed.id],
            "one receipt arrives",
            30,
        )
    sender.stop()
    destroyed.stop()
    shutil.rmtree(destroyed.data_directory)

    network.run("remove-relay", destroyed.address)
    survivor.start()
    wait_until(survivor.get_status, "the relay listens")
    network.run("publish", check=False)
    require(survivor.get_status()["directory_version"] == 2, "the relay lacks the new directory")
    sender.run("set-network", network.issue_credential("sender"))
    sender.start()
    if not poll_until(lambda: sender.get_operation(operation_id)["state"] == "saved", 20):
        return None
    has_removed_relay = destroyed.id in sender.get_operation(operation_id)["relays"]
    return (
        "expected: sealed, because one relay of the directory has it; got: saved, with the "
        f"removed relay's receipt: {has_removed_relay}"
    )


if __name__ == "__main__":
    run_script(check_receipts)
