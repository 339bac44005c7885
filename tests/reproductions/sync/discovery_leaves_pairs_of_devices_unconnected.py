"""With more than 33 devices on one LAN, `--lan-discover` never connects some pairs, and their
messages never arrive.

40 offline devices are on one bridge. The script picks a pair without a TCP connection, if there is
one, and sends a direct message. `--control` uses 30 devices. Requires ss.
"""

import itertools
import subprocess
import time

from support.client import Environment
from support.common import measure_wait
from support.sync import (
    BridgePort,
    RemoteDevice,
    list_texts,
    run_ip_commands,
    run_scenario,
    start_device,
    start_routed_cluster,
)

TIMEOUT_S = 40


def list_peer_indexes(device: RemoteDevice) -> set[int]:
    with device.link.enter_client_namespace():
        output = subprocess.check_output(
            ["ss", "-Htn", "state", "established", "dst", "10.203.0.0/24"], text=True
        )
    return {
        int(line.split()[-1].rpartition(":")[0].rpartition(".")[2]) for line in output.splitlines()
    }


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, indexes = start_routed_cluster(environment), range(1, 31 if is_control else 41)
    run_ip_commands("link add lan type bridge mcast_snooping 0", "link set lan up")
    devices = {
        index: RemoteDevice(cluster.create_device(f"device{index}"), BridgePort(index))
        for index in indexes
    }
    for device in devices.values():
        start_device(device, "--offline", "--lan-discover")
    time.sleep(20)
    peer_indexes = {index: list_peer_indexes(device) for index, device in devices.items()}
    pairs = [
        (first, second)
        for first, second in itertools.combinations(indexes, 2)
        if second not in peer_indexes[first]
    ]
    print(f"{len(pairs)} pairs of {len(devices)} devices have no connection")

    sender, recipient = (devices[index] for index in (pairs[0] if pairs else (1, 2)))
    body = {"name": "", "direct": True, "contacts": [recipient.get_identity()["contact"]]}
    group_id = sender.request_json("POST", "/v1/groups", body)["group_id"]
    sender.send_message(group_id, "urgent", urgent=True)
    delay_s = measure_wait(lambda: list_texts(recipient, group_id), TIMEOUT_S, 0.5)
    got = f"it after {delay_s:.1f} s" if delay_s is not None else f"nothing after {TIMEOUT_S} s"
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the direct message within 10 s, got {got}",
    )


run_scenario(run_test)
