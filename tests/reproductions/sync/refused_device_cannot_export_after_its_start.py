"""A5, S12: a device that the relays refuse fails the first export with a draft after its start.

Its credential is revoked. With `--control`, the relays are down too, so that they refuse nothing.
"""

import time
from pathlib import Path

from support.client import Environment, HttpError
from support.sync import Link, RemoteDevice, run_command, run_scenario, start_routed_cluster

RELAY_COUNT = 12


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment, RELAY_COUNT), Link()
    directory = str(Path(cluster.network).parent)

    def run_network_command(*arguments: str) -> None:
        run_command(environment, "network", *arguments, "--data-dir", directory)

    cluster.network = str(environment.root / "camp.json")
    run_network_command("issue-credential", "--output", cluster.network)
    device = RemoteDevice(cluster.create_device("amina"), link).start()
    group_id = device.create_group("Water", [])
    device.wait_until_saved(device.send_message(group_id, "first"))
    device.stop()
    run_network_command("revoke-credential", "camp")
    run_network_command("publish")
    time.sleep(2)
    for relay in cluster.relays if is_control else []:
        relay.process.kill()

    device.start().send_message(group_id, "We need insulin")
    start_time = time.monotonic()
    try:
        device.export_lines()
    except HttpError as error:
        return (
            False,
            f"expected an export; got after {time.monotonic() - start_time:.1f} s: {error}",
        )
    return True, f"the export took {time.monotonic() - start_time:.1f} s"


run_scenario(run_test)
