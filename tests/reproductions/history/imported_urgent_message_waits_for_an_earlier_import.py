#!/usr/bin/env python3
"""An imported urgent message waits for the whole upload of an imported attachment. Requires root.

With --control, the gateway sends the attachment itself.
"""

import os
import time

from support.client import wait_until
from support.history import Network, run_scenario

FILE_SIZE = 1 << 20


def run_upload(environment, is_control):
    network = Network(environment)
    sender, gateway, recipient = (
        network.create_device(name).start() for name in ("sender", "gateway", "recipient")
    )
    group_id = sender.create_group("group", [gateway, recipient])
    sender.wait_until_saved(sender.send_message(group_id, "first"))
    wait_until(
        lambda: all(device.get_texts(group_id) for device in (gateway, recipient)),
        "all have joined",
    )
    gateway.stop()
    sender.stop()
    sender.start(offline=True)
    gateway.host.set_rate(50)
    gateway.start()
    path = f"/v1/groups/{group_id}/files?name=map.bin"
    with (gateway if is_control else sender).open_response("POST", path, os.urandom(FILE_SIZE)):
        pass
    gateway.import_lines(sender.export_lines())
    time.sleep(5)
    sender.send_message(group_id, "urgent message", urgent=True)
    gateway.import_lines(sender.export_lines())
    start_time = time.monotonic()
    while not recipient.request_json("GET", "/v1/urgent")["count"]:
        if time.monotonic() > start_time + 60:
            return "delivery within 10 s", "no delivery after 60 s"
        time.sleep(0.2)
    delay_s = time.monotonic() - start_time
    print(f"delay: {delay_s:.1f} s")
    return (
        "delivery within 10 s",
        "delivery within 10 s" if delay_s <= 10 else f"delivery after {delay_s:.0f} s",
    )


run_scenario(run_upload)
