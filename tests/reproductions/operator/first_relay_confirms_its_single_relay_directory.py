#!/usr/bin/env python3
"""In a network that began with one relay, that relay trusts its first directory on an empty disk.

With --control, the network begins with all three relays.
"""

from __future__ import annotations

import shutil

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    # The other relays dial one with a lower ID only every 5 s.
    while True:
        network = Network(environment, 3 if is_control else 1)
        if not is_control:
            network.add_relays(2)
        first, *others = network.relays
        if all(first.id < relay.id for relay in others):
            break
    network.start()
    sender, revoked = network.create_device("sender").start(), network.create_device("revoked")
    sender.wait_until_saved(sender.send_message(sender.create_group("Water", []), "saved"))
    sender.stop()
    network.run("revoke-credential", "revoked")
    network.run("publish")
    violations = []

    def replace_disk() -> None:
        first.stop()
        shutil.rmtree(first.data_directory)
        wait_until(first.start().get_status, "the relay listens", 10)

    for _ in range(3):
        replace_disk()
        wait_until(first.is_ready, "the relay is ready", 30)
        if (status := first.get_status())["event_count"] == 0:
            violations.append(f"expected /ready to be 503 before the copy; got 200 with {status}")
            break
    network.wait_until_ready()

    for relay in others:
        relay.stop()
    replace_disk()
    revoked.queue_message().start()
    if poll_until(lambda: revoked.is_admitted(first), 8):
        violations.append("expected a refusal of the revoked credential; got a connection")
    return "\n".join(violations) or None


if __name__ == "__main__":
    run_script(check)
