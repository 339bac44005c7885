"""S11: after 64 MiB of files have crossed a connected LAN peer, the next small one takes 25 s.

With `--control`, the phone opens only three of the four large files.
"""

import json
import os

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_device, start_routed_cluster

LAN_ADDRESS = "127.0.0.1:7450"
FILE_SIZES = [100_000, *[16 << 20] * 4]


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    sender, phone = (cluster.create_device(name).start() for name in ("sender", "phone"))
    laptop = start_device(cluster.create_device("laptop"), "--lan-listen", LAN_ADDRESS)
    group_id = sender.create_group("maps", [laptop, phone])
    wait_until(phone.get_group_names, "the phone has joined")
    phone.stop()
    start_device(phone, "--offline", "--lan-peer", LAN_ADDRESS)
    path, event_ids = f"/v1/groups/{group_id}", []
    for size in FILE_SIZES:
        upload_path = f"{path}/files?name=map.bin&keep_metadata=true"
        with sender.open_response("POST", upload_path, os.urandom(size)) as response:
            operation_id = json.loads(response.read())["operation_id"]
        event_ids.append(sender.wait_until_saved(operation_id, 30)["event_id"])
    wait_until(lambda: len(list_texts(phone, group_id)) == len(FILE_SIZES), "all messages arrive")

    def is_downloaded(event_id: str) -> bool:
        with phone.open_response("GET", f"{path}/messages/{event_id}/attachment") as response:
            response.read()
            return response.status == 200

    for event_id in event_ids[2 if is_control else 1 :]:
        wait_until(lambda: is_downloaded(event_id), "the phone has a large file", 40, 0.3)
    delay_s = measure_wait(lambda: is_downloaded(event_ids[0]), 50, 0.3)
    return delay_s is not None and delay_s < 10, f"expected 100 kB within 10 s, got {delay_s} s"


run_scenario(run_test)
