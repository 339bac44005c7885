#!/usr/bin/env python3
"""The first message of a new group is `saved` while its invitations are still in the upload queue.

Requires root. The sender creates the group offline, exports, connects at 50 kbit/s, and is lost
when its operation is saved. With --control, it is lost only once its status has nothing unsaved.
--no-export omits the export. With --connected, the sender is never offline.
"""

import sys
import time

from support.client import wait_until
from support.history import Network, run_scenario

MEMBER_COUNT = 20
DELIVERY_TIMEOUT_S = 20
TEXT = "Bridge is closed"


def run_sender_loss(environment, is_control):
    network = Network(environment)
    members = [network.create_device(f"m{i}").start(offline=True) for i in range(MEMBER_COUNT)]
    is_connected = "--connected" in sys.argv
    sender = network.create_device("sender").start(offline=not is_connected)
    sender.host.set_rate(50)
    time.sleep(3 * is_connected)
    group_id = sender.create_group("group", members)
    operation_id = sender.send_message(group_id, TEXT)
    if not is_connected:
        if "--no-export" not in sys.argv:
            sender.export_lines()
        sender.stop()
        sender.start()
    sender.wait_until_saved(operation_id, 90)
    if is_control:
        wait_until(lambda: sender.get_status()["unsaved"] == 0, "`unsaved` is 0", 90)
    # The kernel of a destroyed device does not send what is left in its socket buffers.
    network.block_packets([(sender, None)])
    sender.process.kill()

    for member in members:
        member.stop()
        member.start()

    def count_recipients():
        return sum(TEXT in member.get_texts(group_id) for member in members)

    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while count_recipients() < MEMBER_COUNT and time.monotonic() < deadline:
        time.sleep(0.5)
    return (
        f"{MEMBER_COUNT} members show the saved message",
        f"{count_recipients()} members show the saved message",
    )


run_scenario(run_sender_loss)
