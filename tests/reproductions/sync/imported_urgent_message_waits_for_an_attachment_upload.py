"""A device uploads nothing that it has imported, or received from a LAN peer, while its own
attachment is uploading.

Carol, on a 2G link, sends a 1 MB file to one group. She then imports an export with an urgent
message of another group. With `--lan` she is a member of that group, and gets the message from a
LAN peer. `--control` leaves her file out.
"""

import os
import sys
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS, TIMEOUT_S = "127.0.0.1:7450", float(os.environ.get("TIMEOUT_S", 45))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link, uses_lan = start_routed_cluster(environment), Link(), "--lan" in sys.argv
    town = cluster.create_device("town").start()
    upriver, carol = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("upriver", "carol")
    )
    group_id = town.create_group("upriver", [upriver, carol] if uses_lan else [upriver])
    photo_group_id = town.create_group("photos", [carol])
    wait_until(lambda: group_id in upriver.get_group_names(), "upriver has joined")
    wait_until(lambda: len(carol.get_group_names()) == 1 + uses_lan, "carol has joined")
    upriver.stop()
    carol.stop()
    link.set_profile(0.3, 250e3, 50e3)
    start_device(upriver, "--offline", "--lan-listen", LAN_ADDRESS)
    wait_until_caught_up(start_device(carol, *(["--lan-peer", LAN_ADDRESS] if uses_lan else [])))

    if not is_control:
        path = f"/v1/groups/{photo_group_id}/files?name=photo.bin&keep_metadata=true"
        with carol.open_response("POST", path, os.urandom(1_000_000)):
            pass
    time.sleep(3)
    upriver.send_message(group_id, "urgent", urgent=True)
    if not uses_lan:
        carol.import_lines(upriver.export_lines())
    carol.wait_until_saved(carol.send_message(photo_group_id, "her own messages overtake the file"))
    delay_s = measure_wait(lambda: "urgent" in list_texts(town, group_id), TIMEOUT_S, 0.2)
    got = f"it after {delay_s:.1f} s" if delay_s is not None else f"nothing after {TIMEOUT_S:g} s"
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the urgent message within 10 s, got {got}",
    )


run_scenario(run_test)
