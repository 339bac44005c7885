"""A relay that copies its events over a 20 Mbit/s link must not be ready before it has them. Needs
iproute2.
"""

import os
import shutil
import subprocess
import time

from support.client import Environment
from support.common import poll_until, run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace

GROUP_COUNT = 100
FILE_SIZE = 1_500_000
RATE = os.environ.get("LINK_RATE", "20mbit")


def check_readiness(environment: Environment, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    with ResizableDisk(environment.root, 2048):
        network = Network(environment).start()
        sender = network.create_device("sender").start()
        for index in range(GROUP_COUNT):
            group_id = sender.create_group(f"Group {index}", [])
            with sender.open_response(
                "POST", f"/v1/groups/{group_id}/files?name=map.bin", os.urandom(FILE_SIZE)
            ):
                pass
        sender.wait_until_all_saved(60)
        time.sleep(2)
        sender.stop()
        relay = network.relays[0]
        expected_count = relay.get_status()["event_count"]

        relay.stop()
        shutil.rmtree(relay.data_directory)
        if not is_control:
            subprocess.run(
                f"tc qdisc add dev lo root tbf rate {RATE} burst 32k latency 50ms".split(),
                check=True,
            )
        relay.start()
        started_at = time.monotonic()
        if not poll_until(relay.is_ready, 70):
            return None
        status, duration_s = relay.get_status(), time.monotonic() - started_at
        if status["event_count"] >= expected_count:
            return None
        return (
            f"expected: ready only with all {expected_count} events; got: ready after "
            f"{duration_s:.0f} s with "
            f"{status['event_count']} events and {status['catching_up_partition_count']} "
            "partitions catching up, "
            f"and `cluster status` exits with {network.run_cluster_status().returncode}"
        )


if __name__ == "__main__":
    enter_mount_namespace("--net")
    run_script(check_readiness)
