"""On 2G, the loss of one relay delays a device with many groups by over ten seconds, in both
directions.

Alice has GROUP_COUNT quiet groups and is caught up. Her edge is killed, and she and Bob each send a
message one second later. `--control` kills no relay.
"""

import os
import time

from support.client import Environment, wait_until
from support.common import get_connectivity
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

GROUP_COUNT, TIMEOUT_S = int(os.environ.get("GROUP_COUNT", 2500)), 60


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    link.set_profile(0.002, 1e9, 1e9)
    bob, alice = (
        cluster.create_device("bob").start(),
        RemoteDevice(cluster.create_device("alice"), link).start(),
    )
    body = {"name": "group", "contacts": [alice.get_identity()["contact"]]}
    groups = [bob.request_json("POST", "/v1/groups", body) for _ in range(GROUP_COUNT)]
    group_id = groups[0]["group_id"]
    wait_until(
        lambda: len(alice.get_group_names()) == GROUP_COUNT,
        "alice has joined every group",
        120,
        0.5,
    )
    wait_until_caught_up(alice, 60)
    alice.stop()
    link.set_profile(
        0.3, 20e6, 5e6
    )  # The round trip of 2G. The bandwidth follows after the first catch-up.
    wait_until_caught_up(alice.start(), 60)

    def is_link_idle() -> bool:
        initial_byte_count = link.byte_counts["up"]
        time.sleep(3)
        return link.byte_counts["up"] - initial_byte_count < 1000

    wait_until(is_link_idle, "the link is idle", 60)
    link.set_profile(0.3, 250e3, 50e3)
    time.sleep(3)
    if not is_control:
        edge_id = get_connectivity(alice)["edge"]
        next(relay for relay in cluster.relays if edge_id.startswith(relay.id)).process.kill()
    time.sleep(1)

    start_time, delays_s = time.monotonic(), {}
    alice.send_message(group_id, "from alice", urgent=True)
    bob.send_message(group_id, "to alice", urgent=True)
    while len(delays_s) < 2 and time.monotonic() - start_time < TIMEOUT_S:
        for text, recipient in (("from alice", bob), ("to alice", alice)):
            if text in list_texts(recipient, group_id):
                delays_s.setdefault(text, round(time.monotonic() - start_time, 1))
        time.sleep(0.1)
    is_prompt = len(delays_s) == 2 and max(delays_s.values()) <= 10
    return (
        is_prompt,
        f"expected both urgent messages within 10 s, got these delays in seconds: {delays_s}",
    )


run_scenario(run_test)
