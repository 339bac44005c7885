"""A relay replaces a `directory_file` that is a symbolic link, and then misses a revocation.

The `directory_file` of each relay links to one distributed copy. The operator publishes one
change, and distributes a revocation by file. `--control` distributes both changes by file.
"""

import shutil
import time

from support.client import Environment, require
from support.common import poll_until, run_script
from support.operator import Network


def check_reload(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment)
    source_file = network.directory / "directory.json"
    distributed_file = environment.allocate_path("directory.json")
    shutil.copy(source_file, distributed_file)
    for relay in network.relays:
        (relay.root / "directory.json").unlink()
        (relay.root / "directory.json").symlink_to(distributed_file)
    network.start()
    revoked = network.create_device("revoked")

    def get_versions() -> set[int]:
        return {relay.get_status()["directory_version"] for relay in network.relays}

    first_version = max(get_versions())
    network.run("set-retention", "--days", 90)
    if not is_control:
        network.run("publish")
        time.sleep(2)
    shutil.copy(source_file, distributed_file)
    require(poll_until(lambda: min(get_versions()) > first_version, 10), "no relay has the change")

    network.run("revoke-credential", "revoked")
    shutil.copy(source_file, distributed_file)
    time.sleep(5)
    revoked.start()
    if poll_until(lambda: revoked.request_json("GET", "/v1/connectivity")["is_caught_up"], 4):
        return (
            "expected a revoked credential to be refused, got a synced device; "
            f"the relays have the directory versions {get_versions()}"
        )
    return None


run_script(check_reload)
