"""A download that takes more than two seconds makes the sender upload the saved file again, ahead
of its new files.

Alice saves a 1 MB file on a fast link, and then moves to a 2G link. Bob downloads the file over 2G.
Meanwhile Alice sends a 1 KB file. `--control` gives Bob a fast link.
"""

import json
import os
import time

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import Link, RemoteDevice, run_scenario, start_routed_cluster

PROFILE_2G, TIMEOUT_S = (0.3, 250e3, 50e3), 60


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    alice, bob = (RemoteDevice(cluster.create_device(name), Link()) for name in ("alice", "bob"))
    group_id = alice.start().create_group("group", [bob.start()])
    wait_until(lambda: group_id in bob.get_group_names(), "bob has joined")

    def send_file(size: int) -> str:
        path = f"/v1/groups/{group_id}/files?name=map.bin&keep_metadata=true"
        with alice.open_response("POST", path, os.urandom(size)) as response:
            return json.loads(response.read())["operation_id"]

    event_id = alice.wait_until_saved(send_file(1_000_000), 30)["event_id"]
    wait_until(lambda: bob.get_messages(group_id), "bob has the message")
    for device in [alice] if is_control else [alice, bob]:
        device.stop()
        device.link.set_profile(*PROFILE_2G)
        device.start()
    time.sleep(6)

    initial_byte_count = get_connectivity(alice)["sent_bytes"]
    bob.request_json("GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment")
    time.sleep(10)
    operation_id = send_file(1000)
    delay_s = measure_wait(
        lambda: alice.get_operation(operation_id)["state"] == "saved", TIMEOUT_S, 0.2
    )
    sent_byte_count = get_connectivity(alice)["sent_bytes"] - initial_byte_count
    got = f"saved after {delay_s:.1f} s" if delay_s is not None else f"unsaved after {TIMEOUT_S} s"
    is_kept = delay_s is not None and delay_s <= 10 and sent_byte_count < 50_000
    return (
        is_kept,
        (
            f"expected a 1 KB file saved within 10 s and little other upload, got {got} and "
            f"{sent_byte_count} bytes"
        ),
    )


run_scenario(run_test)
