#!/usr/bin/env python3
"""After a 30 s suspension in low-power mode, a device seals a message for a member who was removed
meanwhile.

Requires root. With --control, the sender does not use low-power mode.
"""

import signal
import time

from support.client import wait_until
from support.history import Network, run_scenario

SUSPENSION_S = 30


def run_suspension(environment, is_control):
    network = Network(environment)
    admin, sender, removed = (
        network.create_device(name).start() for name in ("admin", "sender", "removed")
    )
    group_id = admin.create_group("group", [sender, removed])
    wait_until(
        lambda: all(group_id in device.get_group_names() for device in (sender, removed)),
        "all have joined",
    )
    sender.wait_until_saved(sender.send_message(group_id, "before"))
    sender.request_json("PUT", "/v1/power-mode", {"is_low_power": not is_control})
    time.sleep(8)

    # The machine sleeps: its process does not run, and it receives no packets.
    unblock_packets = network.block_packets([(sender, None), (None, sender)])
    sender.process.send_signal(signal.SIGSTOP)
    admin.remove_member(group_id, removed.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(SUSPENSION_S)
    unblock_packets()
    sender.process.send_signal(signal.SIGCONT)

    # The application returns to the foreground, and the user sends.
    sender.request_json("PUT", "/v1/power-mode", {"is_low_power": False})
    time.sleep(0.3)
    sender.wait_until_saved(sender.send_message(group_id, "after the removal"), 60)
    wait_until(
        lambda: "after the removal" in admin.get_texts(group_id), "the admin shows the message"
    )
    removed.stop()
    removed.start()
    time.sleep(4)
    return "removed member shows ['before']", f"removed member shows {removed.get_texts(group_id)}"


run_scenario(run_suspension)
