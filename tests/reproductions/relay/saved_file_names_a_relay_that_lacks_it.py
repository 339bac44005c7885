#!/usr/bin/env python3
"""A saved file must survive the loss of one of the relays in its operation's `relays`."""

import json
import os
import time

from support.client import ContractError, Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.relay import restart_with_limit, split_homes, wait_for_texts, wait_until_ready

CONTENT = os.urandom(4 << 20)
DELIVERY_TIMEOUT_S = 20


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(4)
    alice, bob = (cluster.create_device(name).start() for name in ("alice", "bob"))
    group_id = alice.create_group("Logistics", [bob])
    alice.send_message(group_id, "first")
    require(not wait_for_texts(bob, group_id, ["first"], 20), "bob does not show the first message")
    bob.stop()
    (first_home, second_home, third_home), _ = split_homes(cluster, group_id)
    third_home.process.kill()
    # The second home becomes full during the upload, or before it in the control.
    restart_with_limit(second_home, "max_stored_bytes", 1 if IS_CONTROL else 1 << 20)
    time.sleep(4)

    with alice.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.bin&text=map", CONTENT
    ) as response:
        operation = alice.wait_until_saved(json.loads(response.read())["operation_id"], 40)
    alice.process.kill()
    listed = sorted(
        (relay for relay in cluster.relays if relay.id in operation["relays"]),
        key=first_home.__ne__,
    )
    lost = [relay for relay in cluster.relays if relay not in listed[1:]]
    for relay in lost:
        relay.erase_data()
    for relay in lost:
        restart_with_limit(relay, "max_stored_bytes", 1 << 40)
    wait_until_ready(cluster)

    def download_file() -> bool:
        path = f"/v1/groups/{group_id}/messages/{operation['event_id']}/attachment"
        with bob.open_response("GET", path) as response:
            return response.status == 200 and response.read() == CONTENT

    has_message = not wait_for_texts(bob.start(), group_id, ["map"], DELIVERY_TIMEOUT_S)
    try:
        has_file = has_message and wait_until(
            download_file, "bob has the file", DELIVERY_TIMEOUT_S, 0.2
        )
    except ContractError:
        has_file = False
    return has_file, (
        f"expected the message and its file, with {len(listed) - 1} of {len(listed)} "
        "listed relays intact; "
        f"got message={has_message}, file={has_file}"
    )


run_scenario(run)
