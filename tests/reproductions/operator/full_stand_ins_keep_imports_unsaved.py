#!/usr/bin/env python3
"""Beside full stand-ins, `unsaved_imports` stays set although two relays have each event.

With --control, only the three homes are full.
"""

from __future__ import annotations

import time

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network

RELAY_COUNT = 7
MAX_STORED_BYTES = 300_000


def check(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, RELAY_COUNT)
    for relay in network.relays:
        config = relay.config_file.read_text().partition("[limits]")[0]
        relay.config_file.write_text(f"{config}\n[limits]\nmax_stored_bytes = {MAX_STORED_BYTES}\n")
    network.start()
    member, exporter, courier = (
        network.create_device(name).start() for name in ("member", "exporter", "courier")
    )
    group_id = member.create_group("Water", [exporter])
    exporter.wait_until_joined(group_id)
    exporter.wait_until_all_saved()
    exporter.stop()
    while sum(relay.get_status()["is_full"] for relay in network.relays) < (3 if is_control else 5):
        member.wait_until_saved(member.send_message(group_id, "x" * 8000), 30)
        time.sleep(0.05)

    exporter.start(offline=True).send_message(group_id, "carried")
    courier.import_lines(exporter.export_lines())
    wait_until(lambda: "carried" in member.get_texts(group_id), "the import is delivered", 30)
    if poll_until(lambda: courier.get_status()["unsaved_imports"] == 0, 60):
        return None
    return (
        f"expected unsaved_imports 0; got {courier.get_status()['unsaved_imports']} after 60 s, "
        f"with {courier.request_json('GET', '/v1/connectivity')['sent_bytes']} bytes sent"
    )


if __name__ == "__main__":
    run_script(check)
