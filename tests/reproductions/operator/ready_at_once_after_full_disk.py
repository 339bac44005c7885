"""A relay whose full disk is enlarged must not be ready before it has copied the events that it
refused.
"""

import time

from support.client import Environment, wait_until
from support.common import run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace


def check_readiness(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment)
    relay = network.relays[0]
    with ResizableDisk(relay.data_directory, 1024) as disk:
        network.start()
        sender = network.create_device("sender").start()
        group_id = sender.create_group("Water", [])
        # The control misses the same events because it is stopped.
        if is_control:
            relay.stop()
        else:
            disk.resize(200)
            wait_until(lambda: relay.get_status()["is_full"], "the relay is full")
        for _ in range(4):
            sender.send_batch(group_id, ["x" * 300] * 10_000)
            sender.wait_until_all_saved(60)
        sender.stop()
        time.sleep(2)
        expected_count = network.relays[1].get_status()["event_count"]

        if is_control:
            relay.start()
        else:
            disk.resize(1024)
        status = wait_until(
            lambda: (it := relay.get_status()).get("is_ready") and it,
            "the relay is ready",
            60,
            0.005,
        )
        if status["event_count"] >= expected_count:
            return None
        return (
            f"expected: /ready 200 only with all {expected_count} events; got: 200 with "
            f"{status['event_count']} events "
            f"and {status['catching_up_partition_count']} partitions catching up"
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_readiness)
