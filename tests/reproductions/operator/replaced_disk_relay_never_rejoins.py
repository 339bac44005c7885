"""A relay that starts on an empty disk must rejoin, also after the relays of its first directory
were retired.
"""

import shutil

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network, Relay


def retire_relay(network: Network, relay: Relay) -> None:
    network.run("drain-relay", relay.address)
    network.run("publish")
    wait_until(
        lambda: relay.get_status()["under_replicated_partition_count"] == 0, "the relay is drained"
    )
    network.run("remove-relay", relay.address)
    network.run("publish")
    relay.stop()
    network.relays.remove(relay)


def check_disk_replacement(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    survivor, *other_relays = sorted(network.relays, key=lambda relay: relay.id)
    # Two new relays whose IDs are higher than the survivor's.
    for _ in range(200):
        if len(network.relays) == 5:
            break
        (relay,) = network.add_relays(1)
        if relay.id > survivor.id:
            relay.start()
        else:
            network.run("remove-relay", relay.address)
            network.relays.remove(relay)
    network.run("publish", check=False)
    network.wait_until_ready()
    # The control keeps one relay of the survivor's first directory.
    for relay in other_relays[: 1 if is_control else 2]:
        retire_relay(network, relay)
    network.wait_until_ready()

    survivor.stop()
    shutil.rmtree(survivor.data_directory)
    survivor.data_directory.mkdir()
    survivor.start()
    if poll_until(survivor.is_ready, 45):
        return None
    status = survivor.get_status()
    return (
        "expected: the relay is ready; got: after 45 s, directory version "
        f"{status['directory_version']} "
        f"and {status['connected_relay_count']} peers"
    )


if __name__ == "__main__":
    run_script(check_disk_replacement)
