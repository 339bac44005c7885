#!/usr/bin/env python3
"""An edge that strips wraps must not keep a saved message from a connected device.

With --control, the edge forwards the wraps.
"""

import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.libraries import (
    get_edge,
    get_texts,
    send_saved,
    start_device,
    start_proxied_cluster,
    strip_wraps,
)

WAIT_DURATION_S = 40


def run(environment: Environment) -> tuple[bool, str]:
    cluster, proxy = start_proxied_cluster(environment)
    admin = start_device(cluster, "admin", has_proxied_edge=False)
    reader = start_device(cluster, "reader", has_proxied_edge=True)
    joiner = cluster.create_device("joiner").start(offline=True)
    group_id = admin.create_group("Logistics", [reader])
    send_saved(admin, group_id, "first")
    wait_until(lambda: get_texts(reader, group_id), "the reader has the first message")
    time.sleep(5)
    require(get_edge(reader) == cluster.relays[0].id, "the reader's edge has changed")
    if not IS_CONTROL:
        proxy.rewrite_envelope = strip_wraps

    admin.add_members(group_id, [joiner])
    admin.wait_until_saved(admin.send_message(group_id, "evacuate", urgent=True))
    admin.process.kill()

    started_at = time.monotonic()
    while (
        "evacuate" not in get_texts(reader, group_id)
        and time.monotonic() - started_at < WAIT_DURATION_S
    ):
        time.sleep(0.1)
    delay_s, has_message = time.monotonic() - started_at, "evacuate" in get_texts(reader, group_id)
    print(reader.request_json("GET", "/v1/connectivity"))
    return (
        delay_s <= 10,
        (
            f"expected the saved message within 10 s; got has_message={has_message} after "
            f"{delay_s:.1f} s"
        ),
    )


run_scenario(run)
