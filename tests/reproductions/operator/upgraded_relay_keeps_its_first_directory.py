"""The first relay of an upgraded network returns to its first directory on an empty disk."""

import shutil
import time

from support.client import Environment
from support.common import get_binary, poll_until, run_script
from support.operator import Network, Relay


def upgrade_relays(network: Network) -> None:
    for relay in network.relays:
        relay.stop()
    network.binary = get_binary()
    network.start()


def replace_disk(relay: Relay) -> None:
    relay.stop()
    shutil.rmtree(relay.data_directory)


def check_directory(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, 1, get_binary("HOSKA_V3_BINARY")).start()
    first = network.relays[0]
    for relay in network.add_relays(2):
        relay.start()
    revoked = network.create_device("revoked")
    network.run("revoke-credential", "revoked")
    network.wait_until_ready()
    network.run("publish")
    version = first.get_status()["directory_version"]
    upgrade_relays(network)
    revoked.binary = network.binary
    violations = []

    # No other relay can correct the directory.
    for relay in network.relays:
        relay.stop()
    if not is_control:
        replace_disk(first)
    first.start()
    revoked.start()
    if poll_until(first.is_ready, 4):
        violations.append("expected a lone relay on an empty disk not to be ready, got ready")
    time.sleep(2)
    if revoked.request_json("GET", "/v1/connectivity")["edge"]:
        violations.append("expected a revoked credential to be refused, got a connection")
    revoked.stop()

    # The machine is installed again from the files of its first installation.
    first.stop()
    if not is_control:
        replace_disk(first)
        (first.root / "directory.json.newest").unlink(missing_ok=True)
    first.start()
    time.sleep(2)
    first.stop()
    for relay in network.relays:
        relay.start()
    if not poll_until(lambda: first.get_status().get("directory_version") == version, 15):
        violations.append(f"expected directory version {version}, got {first.get_status()}")
    return "\n".join(violations) or None


run_script(check_directory)
