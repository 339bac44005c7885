"""A file never crosses a LAN connection, although its message does.

Two offline devices are LAN peers. `--control` connects them to the relays as well.
"""

import os

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_device, start_routed_cluster

LAN_ADDRESS, TIMEOUT_S = "127.0.0.1:7450", 30


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, options = start_routed_cluster(environment), [] if is_control else ["--offline"]
    alice = start_device(cluster.create_device("alice"), *options, "--lan-listen", LAN_ADDRESS)
    bob = start_device(cluster.create_device("bob"), *options, "--lan-peer", LAN_ADDRESS)
    group_id, content = alice.create_group("group", [bob]), os.urandom(40_000)
    with alice.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.bin&keep_metadata=true", content
    ):
        pass
    wait_until(lambda: list_texts(bob, group_id), "bob has the message")
    event_id, responses = bob.get_messages(group_id)[0]["event_id"], []

    def has_downloaded_file() -> bool:
        with bob.open_response(
            "GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        ) as response:
            responses.append(response.read())
        return responses[-1] == content

    delay_s = measure_wait(has_downloaded_file, TIMEOUT_S, 0.2)
    got = (
        f"it after {delay_s:.1f} s"
        if delay_s is not None
        else f"{responses[-1].decode()} after {TIMEOUT_S} s"
    )
    return delay_s is not None and delay_s <= 10, f"expected the file within 10 s, got {got}"


run_scenario(run_test)
