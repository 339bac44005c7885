"""A draft is never sealed while a LAN peer that is not in its group is connected.

`--control` leaves that peer out.
"""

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


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    run_ip_commands("link add lan type bridge mcast_snooping 0", "link set lan up")
    devices = [
        RemoteDevice(cluster.create_device(f"device{index}"), BridgePort(index))
        for index in range(1, 3 if is_control else 4)
    ]
    for device in devices:
        start_device(device, "--offline", "--lan-discover")
    time.sleep(15)
    sender, recipient = devices[:2]
    body = {"name": "", "direct": True, "contacts": [recipient.get_identity()["contact"]]}
    group_id = sender.request_json("POST", "/v1/groups", body)["group_id"]
    sender.send_message(group_id, "text")
    delay_s = measure_wait(lambda: list_texts(recipient, group_id), 10, 0.5)
    return delay_s is not None, f"expected the message within 10 s, got a delay of {delay_s}"


run_scenario(run_test)
