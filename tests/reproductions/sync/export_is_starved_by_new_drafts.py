"""An export in a dead zone is delayed repeatedly while the device keeps writing drafts.

Alice's uplink drops every packet. She writes a message every 20 ms, to five groups in turn, and
exports. With `--control`, she stops writing when the export starts.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support import client
from support.client import Environment
from support.sync import (
    Link,
    RemoteDevice,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

GROUP_COUNT, SEND_INTERVAL_S = 5, 0.02
OUTAGE_S, DEADLINE_S, TIMEOUT_S = 20, 30, 60
client.REQUEST_TIMEOUT_S = 2 * TIMEOUT_S


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    alice = RemoteDevice(cluster.create_device("alice"), link).start()
    bob = cluster.create_device("bob").start()
    group_ids = [alice.create_group(f"group{index}", [bob]) for index in range(GROUP_COUNT)]
    for group_id in group_ids:
        alice.wait_until_saved(alice.send_message(group_id, "first"))
    wait_until_caught_up(alice)
    link.is_dropping = True
    time.sleep(OUTAGE_S)
    group_cycle, start_time = itertools.cycle(group_ids), time.monotonic()
    while time.monotonic() < start_time + 3:
        alice.send_message(next(group_cycle), "before the export")
        time.sleep(SEND_INTERVAL_S)

    with ThreadPoolExecutor(1) as executor:
        start_time, export = time.monotonic(), executor.submit(alice.export_lines)
        while not wait([export], SEND_INTERVAL_S).done:
            if not is_control and time.monotonic() < start_time + TIMEOUT_S:
                alice.send_message(next(group_cycle), "during the export")
    duration_s, error = time.monotonic() - start_time, export.exception()
    summary = (
        f"expected an export within {DEADLINE_S} s, got {error or 'one'} after {duration_s:.1f} s"
    )
    return duration_s <= DEADLINE_S and error is None, summary


run_scenario(run_test)
