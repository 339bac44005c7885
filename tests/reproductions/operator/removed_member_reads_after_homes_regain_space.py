"""A removal that stand-ins saved while the homes were full must bind a sender that reconnects
later.
"""

import time
from contextlib import ExitStack

from support.client import Environment, require, wait_until
from support.common import run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace

ATTEMPT_COUNT = 4


def check_removal(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, 5)
    with ExitStack() as stack:
        disks = {
            relay: stack.enter_context(ResizableDisk(relay.data_directory, 1024))
            for relay in network.relays
        }
        network.start()
        admin, sender, target = (
            network.create_device(name).start() for name in ("admin", "sender", "target")
        )
        for attempt in range(ATTEMPT_COUNT):
            group_id = admin.create_group(f"Water {attempt}", [sender, target])
            sender.wait_until_joined(group_id)
            target.wait_until_joined(group_id)
            counts = {relay: relay.get_status()["event_count"] for relay in network.relays}
            admin.send_batch(group_id, ["before"] * 100)
            wait_until(
                lambda: len(sender.get_messages(group_id)) == 100, "the sender has the history"
            )
            time.sleep(1.5)
            homes = [
                relay
                for relay in network.relays
                if relay.get_status()["event_count"] - counts[relay] >= 100
            ]
            require(len(homes) == 3, f"found {len(homes)} homes; expected 3")

            # Relays measure space and send offers once a second. This start order puts the offers
            # of the
            # stand-ins about 0.8 s after the homes' measurement; with a random phase, fewer
            # attempts fail.
            for relay in network.relays:
                relay.stop()
            for relay in set(network.relays) - set(homes):
                relay.start()
            time.sleep(0.2)
            for relay in homes:
                relay.start()
            network.wait_until_ready()

            # The sender is offline with a draft while the homes fill up and the admin removes the
            # target.
            sender.stop()
            secret = f"secret {attempt}"
            sender.run("send", group_id, secret)
            for relay in homes:
                disks[relay].resize(200)
            wait_until(
                lambda: all(relay.get_status()["is_full"] for relay in homes), "the homes are full"
            )
            time.sleep(1)
            admin.remove_member(group_id, target.get_user_id())
            admin.wait_until_all_saved()
            admin.stop()
            target.stop()
            time.sleep(2)

            for relay in homes:
                disks[relay].resize(1024)
            wait_until(
                lambda: sum(relay.is_ready() for relay in homes) == 3,
                "the homes are ready",
                10,
                0.005,
            )
            if is_control:
                time.sleep(5)
            sender.start()
            sender.wait_until_all_saved()
            admin.start()
            target.start()
            target.import_lines(sender.export_lines())
            if secret in target.get_texts(group_id):
                return (
                    "expected: the removed member cannot read a message sealed after its "
                    "removal was saved; "
                    f"got: it reads {secret!r} (attempt {attempt + 1})"
                )
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_removal)
