"""A full device drops its LAN connection at each refused page, and so never reaches the urgent
messages of some groups.

Two offline devices share GROUP_COUNT groups over a link with a 20 ms round trip. Bob's disk is
full, and Alice has 300 ordinary messages for him in one group. Each then sends an urgent message to
another group. `--control` leaves the ordinary messages out.
"""

import os
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from support.client import Environment, wait_until
from support.sync import (
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

GROUP_COUNT, TIMEOUT_S = int(os.environ.get("GROUP_COUNT", 60)), 40


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    link.set_profile(0.02, 50e6, 50e6)
    alice, bob = (
        cluster.create_device("alice").start(),
        RemoteDevice(cluster.create_device("bob"), link),
    )
    small_disk = environment.allocate_path("disk")
    small_disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", str(small_disk)], check=True)
    bob.data_directory = Path(shutil.move(bob.data_directory, small_disk))
    bob.start()
    group_ids = sorted(alice.create_group(f"group {index}", [bob]) for index in range(GROUP_COUNT))
    wait_until(
        lambda: len(bob.get_group_names()) == GROUP_COUNT, "bob has joined every group", 60, 0.5
    )
    wait_until_caught_up(bob)
    alice.stop()
    bob.stop()

    start_device(alice, "--offline", "--lan-listen", f"{SERVER_ADDRESS}:7450")
    start_device(bob, "--offline", "--lan-peer", f"{SERVER_ADDRESS}:7450")
    alice.send_message(group_ids[-1], "first")
    wait_until(lambda: list_texts(bob, group_ids[-1]), "LAN sync works")
    with suppress(OSError), (small_disk / "other-data").open("wb", buffering=0) as filler:
        while filler.write(bytes(4096)):
            pass
    if not is_control:
        alice.send_batch(group_ids[0], ["x" * 1000] * 300)
    time.sleep(3)

    start_time, initial_byte_count, delays_s = time.monotonic(), sum(link.byte_counts.values()), {}
    alice.send_message(group_ids[-1], "to bob", urgent=True)
    bob.send_message(group_ids[-1], "from bob", urgent=True)
    while len(delays_s) < 2 and time.monotonic() - start_time < TIMEOUT_S:
        for text, recipient in (("to bob", bob), ("from bob", alice)):
            if text in list_texts(recipient, group_ids[-1]):
                delays_s.setdefault(text, round(time.monotonic() - start_time, 1))
        time.sleep(0.2)
    print(
        f"{(sum(link.byte_counts.values()) - initial_byte_count) / 1e6:.1f} MB crossed "
        f"the link; {bob.get_status()}"
    )
    is_prompt = len(delays_s) == 2 and max(delays_s.values()) <= 10
    return (
        is_prompt,
        (
            f"expected 2 urgent messages within 10 s, got {len(delays_s)} within {TIMEOUT_S} "
            f"s: {delays_s}"
        ),
    )


run_scenario(run_test)
