#!/usr/bin/env python3
"""The first relay of a grown network is installed again from files that list only itself.

With --control, those files get the current directory.
"""

from __future__ import annotations

import shutil

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, 1)
    first, backup = network.relays[0], environment.allocate_path("backup")
    shutil.copytree(first.root, backup)
    wait_until(first.start().get_status, "the relay listens", 30)
    network.run("publish")
    network.wait_until_ready()
    revoked = network.create_device("revoked")
    others = [relay.start() for relay in network.add_relays(2)]
    network.wait_until_ready()
    network.run("revoke-credential", "revoked")
    network.run("publish")
    for relay in network.relays:
        relay.stop()
    shutil.rmtree(first.root)
    shutil.copytree(backup, first.root)
    if is_control:
        shutil.copy(network.directory / "directory.json", first.root)
    wait_until(first.start().get_status, "the relay listens", 30)
    revoked.queue_message().start()
    if poll_until(lambda: revoked.is_admitted(first), 4):
        return "expected a refusal of the revoked credential; got a connection"
    if first.is_ready():
        return f"expected /ready to be 503; got 200 with {first.get_status()}"
    for relay in others:
        relay.start()
    network.wait_until_ready()
    return None


if __name__ == "__main__":
    run_script(check)
