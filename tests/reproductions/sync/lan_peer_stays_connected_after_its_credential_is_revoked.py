"""A LAN connection outlasts the revocation of the peer's credential.

Alice is connected to the relays and listens on the LAN. Mallory is offline and connected to her.
The operator revokes Mallory's credential and publishes that. `--reconnect` then restarts Mallory's
device, which is admitted again. `--control` restarts Alice's device, which then obtains the
directory before Mallory's device starts again.
"""

import sys
import time
from pathlib import Path

from support.client import Cluster, Environment, wait_until
from support.common import get_connectivity
from support.sync import (
    list_texts,
    run_command,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS = "127.0.0.1:7450"


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    operator_option = ["--data-dir", str(Path(cluster.network).parent)]
    credential_path = environment.root / "mallory.json"
    run_command(
        environment,
        "network",
        "issue-credential",
        *operator_option,
        "--output",
        str(credential_path),
    )
    mallory = Cluster(environment, cluster.process, str(credential_path), []).create_device(
        "mallory"
    )
    alice = start_device(cluster.create_device("alice"), "--lan-listen", LAN_ADDRESS)
    start_device(mallory, "--offline", "--lan-peer", LAN_ADDRESS)
    group_id = alice.create_group("group", [mallory])
    alice.send_message(group_id, "before")
    wait_until(lambda: list_texts(mallory, group_id) == ["before"], "LAN sync works")

    run_command(environment, "network", "revoke-credential", *operator_option, "mallory")
    run_command(environment, "network", "publish", *operator_option)
    time.sleep(20)
    if is_control or "--reconnect" in sys.argv:
        mallory.stop()
        if is_control:
            alice.stop()
            wait_until_caught_up(start_device(alice, "--lan-listen", LAN_ADDRESS))
        start_device(mallory, "--offline", "--lan-peer", LAN_ADDRESS)
    alice.wait_until_saved(alice.send_message(group_id, "to the revoked credential"))
    mallory.send_message(group_id, "from the revoked credential")
    time.sleep(5)
    result = (
        get_connectivity(alice)["lan_peer_count"],
        list_texts(mallory, group_id),
        list_texts(alice, group_id),
    )
    is_disconnected = result[0] == 0 and result[1] == ["before"]
    return is_disconnected, (
        "expected lan_peer_count 0 and no new message on the peer, got lan_peer_count "
        f"{result[0]}, "
        f"messages {result[1]} on the peer and {result[2]} on the device with relays"
    )


run_scenario(run_test)
