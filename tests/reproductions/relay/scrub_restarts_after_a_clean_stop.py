#!/usr/bin/env python3
"""The scrub of a quiet relay must continue after a restart."""

import signal
import time

from support.client import Environment, require
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    create_group,
    get_log_path,
    read_records,
    restart_relay,
    wait_until_all_saved,
)

MESSAGE_COUNT = 8000
RUN_DURATION_S = 12
# Two passes at 256 events per second take 72 s.
RUN_COUNT = 7


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    relay = cluster.relays[0]
    alice = cluster.create_device("alice").start()
    # The scrub visits topics in ascending order, so it reaches the damaged record last.
    first_group_id, last_group_id = sorted(create_group(alice, []) for _ in range(2))
    alice.send_message(last_group_id, "damaged")
    wait_until_all_saved(alice)
    alice.send_batch(first_group_id, ["other"] * MESSAGE_COUNT)
    wait_until_all_saved(alice)
    alice.process.kill()
    time.sleep(2)

    # A rebuild starts a pass that covers every event.
    relay.process.kill()
    (relay.data_directory / "rebuild-index").touch()
    alice_record = next(
        record
        for record in read_records(relay)
        if record.is_message and record.topic == last_group_id
    )
    restart_relay(relay)
    with get_log_path(relay).open("r+b") as log:
        log.seek(alice_record.end - 1)
        log.write(bytes([alice_record.envelope[-1] ^ 1]))

    for index in range(RUN_COUNT):
        time.sleep(RUN_DURATION_S)
        if any(record.envelope == alice_record.envelope for record in read_records(relay)):
            return (
                True,
                (
                    f"expected and got a repair, after {(index + 1) * RUN_DURATION_S} s of "
                    "running time"
                ),
            )
        if not IS_CONTROL:
            relay.process.send_signal(signal.SIGTERM)
            require(relay.process.wait_for_exit(10), "the relay is running 10 s after SIGTERM")
            restart_relay(relay)
    return False, (
        f"expected a repair within one pass of about {MESSAGE_COUNT // 256} s; "
        f"got none in {RUN_COUNT} runs of {RUN_DURATION_S} s"
    )


run_scenario(run)
