#!/usr/bin/env python3
"""After an exported removal, the late messages of a target whose clock is slow are not marked.

Requires root and libfaketime. Without relays, an admin removes Mallory and exports. Mallory, whose
clock is an hour slow, then writes an urgent message. Alice imports both files. With --control,
Mallory's clock is correct.
"""

import glob
import time

from support.client import wait_until
from support.history import Network, run_scenario


def run_exported_removal(environment, is_control):
    network = Network(environment)
    admin, alice, mallory = (
        network.create_device(name).start() for name in ("admin", "alice", "mallory")
    )
    group_id = admin.create_group("group", [alice, mallory])
    wait_until(lambda: group_id in mallory.get_group_names(), "mallory has joined")
    mallory.send_message(group_id, "before")
    wait_until(lambda: admin.get_texts(group_id) and alice.get_texts(group_id), "all have it")
    for device in (admin, alice, mallory):
        device.stop()
    admin.start(offline=True).remove_member(group_id, mallory.start(offline=True).get_user_id())
    alice.start(offline=True).import_lines(admin.export_lines())
    mallory.stop()
    time.sleep(3)

    library_path = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    prefix = ["env", f"LD_PRELOAD={library_path}", "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    mallory.start(offline=True, command_prefix=[] if is_control else prefix)
    mallory.send_message(group_id, "Evacuate", urgent=True)
    lines = mallory.export_lines()
    admin.import_lines(lines)
    alice.import_lines(lines)
    alice.import_lines(admin.export_lines())
    time.sleep(3)
    marks = {
        device.name: [message["after_removal"] for message in device.get_messages(group_id)]
        for device in (admin, alice)
    }
    return {"admin": [False, True], "alice": [False, True]}, marks


run_scenario(run_exported_removal)
