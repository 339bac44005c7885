"""A draft that waits through a link outage is sealed at the first byte afterwards, before the saved
removal is read.

Alice's link stalls for 12 s. Meanwhile an admin removes Mallory (saved), and Alice then writes a
draft, which stays queued because her device knows that it is disconnected. `--control` restarts
Alice's device at the end of the stall. `--drop` discards the packets instead of queuing them.
"""

import os
import sys
import time

from support.client import Environment, require, wait_until
from support.common import get_connectivity
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

OUTAGE_S = float(os.environ.get("OUTAGE_S", 12))
TRIAL_COUNT = int(os.environ.get("TRIAL_COUNT", 3))


def run_trials(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    link = Link()
    link.set_profile(0.3, 250e3, 50e3)  # The 2G link of docs/sync.md.
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    outage_attribute = "is_dropping" if "--drop" in sys.argv else "is_stalled"
    leak_count = 0
    for trial in range(TRIAL_COUNT):
        group_id = admin.create_group(f"group {trial}", [alice, mallory])
        for device in (alice, mallory):
            wait_until(
                lambda: group_id in device.get_group_names(), f"{device.name} has joined", 30
            )
        alice.wait_until_saved(alice.send_message(group_id, "before"), 30)
        wait_until_caught_up(alice)
        time.sleep(2)

        setattr(link, outage_attribute, True)
        start_time = time.monotonic()
        time.sleep(OUTAGE_S - 3)
        admin.remove_member(group_id, mallory.get_user_id())
        wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
        text = f"written after the removal {trial}"
        operation_id = alice.send_message(group_id, text)
        time.sleep(max(0.0, start_time + OUTAGE_S - time.monotonic()))
        state, connectivity = alice.get_operation(operation_id)["state"], get_connectivity(alice)
        require(state == "queued", f"the draft is {state} during the outage")
        if is_control:
            alice.stop()
        setattr(link, outage_attribute, False)
        if is_control:
            alice.start()
        alice.wait_until_saved(operation_id, 30)
        wait_until(lambda: text in list_texts(admin, group_id), "the admin has the message")

        mallory.stop()  # A removed device downloads its last epochs once per connection.
        wait_until_caught_up(mallory.start())
        is_leaked = text in list_texts(mallory, group_id)
        leak_count += is_leaked
        print(
            f"trial {trial}: edge during the outage {connectivity['edge']}, read by the "
            f"removed member: {is_leaked}"
        )
    return leak_count == 0, (
        f"expected the removed member to read 0 of {TRIAL_COUNT} drafts that were queued "
        "during the outage, "
        f"got {leak_count}"
    )


run_scenario(run_trials)
