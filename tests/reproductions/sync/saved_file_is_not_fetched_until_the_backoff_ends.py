"""A file that was requested before its upload had finished stays at status 202 long after it is
saved.

Alice sends a 1 MB file over a 2G uplink, which improves after SLOW_PERIOD_S. Bob polls the
attachment from when he sees the message. `--control` makes his first request only after the file is
saved.
"""

import json
import os
import time

from support.client import Environment, require, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

SLOW_PERIOD_S = float(os.environ.get("SLOW_PERIOD_S", 50))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    bob, alice = (
        cluster.create_device("bob").start(),
        RemoteDevice(cluster.create_device("alice"), link).start(),
    )
    group_id = alice.create_group("group", [bob])
    wait_until(lambda: group_id in bob.get_group_names(), "bob has joined")
    wait_until_caught_up(alice)
    link.set_profile(0.3, 250e3, 50e3)
    content = os.urandom(int(20_000 * SLOW_PERIOD_S))
    with alice.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.bin&keep_metadata=true", content
    ) as response:
        operation_id = json.loads(response.read())["operation_id"]
    event_id = wait_until(lambda: bob.get_messages(group_id), "bob has the message", 30)[0][
        "event_id"
    ]
    progress = [b""]

    def has_downloaded_file() -> bool:
        with bob.open_response(
            "GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        ) as response:
            progress[0] = response.read()
            require(response.status == 202 or progress[0] == content, "the file differs")
            return response.status == 200

    end_time = time.monotonic() + SLOW_PERIOD_S
    while time.monotonic() < end_time:
        require(is_control or not has_downloaded_file(), "the upload was not slow")
        time.sleep(1)
    link.set_profile(0.04, 20e6, 5e6)
    wait_until(
        lambda: alice.get_operation(operation_id)["state"] == "saved", "the file is saved", 30
    )
    is_complete = has_downloaded_file()
    print(
        f"the file is saved; bob's progress: {'complete' if is_complete else progress[0].decode()}"
    )
    delay_s = measure_wait(has_downloaded_file, 2 * SLOW_PERIOD_S, 0.5)
    print(f"{link.byte_counts['up']} bytes were uploaded for a file of {len(content)}")
    got = (
        f"it after {delay_s:.1f} s"
        if delay_s is not None
        else f"status 202 for {2 * SLOW_PERIOD_S:g} s"
    )
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the file within 10 s of its being saved, got {got}",
    )


run_scenario(run_test)
