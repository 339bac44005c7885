"""A device must not stay on two removed relays that have restarted with their old directory."""

import time

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check_delivery(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, sender, target = (
        network.create_device(name).start() for name in ("admin", "sender", "target")
    )
    group_id = admin.create_group("Water", [sender, target])
    for device in (sender, target):
        device.wait_until_joined(group_id)
    wait_until(lambda: sender.request_json("GET", "/v1/connectivity")["standby"], "a standby")
    connectivity = sender.request_json("GET", "/v1/connectivity")
    connected_ids = (connectivity["edge"], connectivity["standby"])
    old_relays = [relay for relay in network.relays if relay.id in connected_ids]
    target_id = target.get_user_id()
    time.sleep(2)

    # An outage stops the sender and its two relays, and the operator replaces those.
    for node in (sender, target, *old_relays):
        node.stop()
    for relay in old_relays:
        network.add_relays(1)[0].start()
        network.run("remove-relay", relay.address)
    wait_until(lambda: network.run("publish", check=False).returncode == 0, "all confirm", 30)
    network.wait_until_ready()
    admin.remove_member(group_id, target_id)
    admin.wait_until_saved(admin.send_message(group_id, "from the admin"), 20)
    admin.wait_until_all_saved()
    admin.stop()

    # The outage ends, and the service manager starts the removed relays. The control has one.
    for relay in old_relays[: 1 if is_control else 2]:
        relay.start()
    time.sleep(4)
    sender.start()
    operation_id = sender.send_message(group_id, "after the removal")
    is_delivered = poll_until(lambda: "from the admin" in sender.get_texts(group_id), 25)
    connectivity = sender.request_json("GET", "/v1/connectivity")
    operation = sender.wait_until_saved(operation_id)
    removed_count = len(set(operation["relays"]) & set(connected_ids))
    lines = sender.export_lines()
    sender.stop()

    # The runbook says to stop a removed relay.
    for relay in old_relays:
        relay.stop()
    admin.start()
    is_kept = poll_until(lambda: "after the removal" in admin.get_texts(group_id), 12)
    require(target.start(offline=True).import_lines(lines)["invalid"] == 0, "the import failed")
    is_leaked = poll_until(lambda: "after the removal" in target.get_texts(group_id), 2)
    if is_delivered and is_kept and not is_leaked:
        return None
    return (
        "expected: the sender moves to the current relays, receives the saved message and removal, "
        "and saves its own message there; got after 25 s: "
        f"received={is_delivered}, is_caught_up={connectivity['is_caught_up']}, "
        f"last_error={connectivity['last_error']}, own message saved with {removed_count} receipts "
        f"of removed relays, delivered to the admin={is_kept}, "
        f"readable by the removed member={is_leaked}"
    )


if __name__ == "__main__":
    run_script(check_delivery)
