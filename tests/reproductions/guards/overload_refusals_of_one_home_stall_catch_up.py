"""One home that refuses queries with `Overloaded` must not delay a catch-up beyond 10 s (B7, R7,
S1).

With `--control` it refuses with `Unavailable` and the same `retry_after_ms`.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from support.client import ContractError, Device, Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.guards import OVERLOADED, UNAVAILABLE, FaultyRelay, get_texts

RELAY_COUNT, READER_COUNT, GROUP_COUNT, MESSAGE_COUNT = 8, 6, 30, 100
DEADLINE_S = 10


def check_catch_up(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(RELAY_COUNT)
    sender = cluster.create_device("sender").start()
    readers = [cluster.create_device(f"reader{index}").start() for index in range(READER_COUNT)]
    group_ids = [sender.create_group(f"group {index}", readers) for index in range(GROUP_COUNT)]
    for group_id in group_ids:
        sender.wait_until_saved(sender.send_message(group_id, "first"))
    for reader in readers:
        wait_until(
            lambda: all(get_texts(reader, it) for it in group_ids),
            f"{reader.name} is in all groups",
            30,
        )
        reader.stop()
    for group_id in group_ids:
        sender.send_batch(group_id, ["backlog"] * MESSAGE_COUNT)
    wait_until(lambda: sender.get_status()["unsaved"] == 0, "the backlog is saved", 30)

    faulty_relay = FaultyRelay(
        cluster, cluster.relays[0], UNAVAILABLE if IS_CONTROL else OVERLOADED
    )
    time.sleep(2)

    def measure_catch_up(reader: Device) -> float:
        reader.start()
        start_time = time.monotonic()
        with suppress(ContractError):

            def has_backlog():
                return all(len(get_texts(reader, it)) > MESSAGE_COUNT for it in group_ids)

            wait_until(has_backlog, f"{reader.name} has the backlog", 60, 0.3)
        return round(time.monotonic() - start_time, 1)

    with ThreadPoolExecutor(READER_COUNT) as executor:
        durations_s = sorted(executor.map(measure_catch_up, readers))
    require(faulty_relay.refusal_count > 0, "no query has reached the faulty relay")
    return durations_s[
        -1
    ] < DEADLINE_S, f"expected each catch-up within {DEADLINE_S} s; got {durations_s} s"


run_scenario(check_catch_up)
