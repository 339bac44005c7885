"""With many groups on 2G, the fallback seals on the word of one cut-off relay before a healthy one
can answer.

Alice's edge relay is cut off from the two others, which save Mallory's removal. Alice queues a
message, and connects over 2G to all three. `--control` leaves the cut out. Requires nft.
"""

import os
import subprocess
import time

from support.client import Environment, wait_until
from support.common import get_connectivity
from support.sync import (
    FIRST_RELAY_PORT,
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
    wait_until_ready,
)

GROUP_COUNT, RELAY_GROUP_ID = int(os.environ.get("GROUP_COUNT", 1000)), 2000


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    body = {"name": "quiet", "contacts": [alice.get_identity()["contact"]]}
    for _ in range(GROUP_COUNT - 1):
        admin.request_json("POST", "/v1/groups", body)
    group_id = admin.create_group("group", [alice, mallory])
    wait_until(
        lambda: len(alice.get_group_names()) == GROUP_COUNT, "alice has joined every group", 90, 0.5
    )
    alice.stop()
    wait_until_caught_up(alice.start())
    edge_id = get_connectivity(alice)["edge"]
    alice.stop()

    index, edge = next(
        (index, relay) for index, relay in enumerate(cluster.relays) if edge_id.startswith(relay.id)
    )
    edge.command = ["setpriv", f"--regid={RELAY_GROUP_ID}", "--clear-groups", *edge.command]
    edge.restart()
    wait_until_ready(cluster)
    if not is_control:
        rules = f"""add table inet cut
            add chain inet cut output {{ type filter hook output priority 0; }}
            add rule inet cut output oifname lo meta skgid {RELAY_GROUP_ID} drop
            add rule inet cut output oifname lo tcp dport {FIRST_RELAY_PORT + index} drop"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(5)
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")

    text = "written after the removal"
    operation_id = alice.start(offline=True).send_message(group_id, text)
    alice.stop()
    link.set_profile(0.3, 250e3, 50e3)
    alice.start().wait_until_saved(operation_id, 90)
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    time.sleep(3)
    texts = list_texts(mallory, group_id)
    return not texts, f"expected the removed member to read [], got {texts}"


run_scenario(run_test)
