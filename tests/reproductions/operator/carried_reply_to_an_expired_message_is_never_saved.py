#!/usr/bin/env python3
"""A courier cannot upload a reply to an expired message, although a connected member has that."""

from __future__ import annotations

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, member, courier = (
        network.create_device(name).start() for name in ("sender", "member", "courier")
    )
    group_id = member.create_group("Water", [sender])
    parent_id = member.wait_until_saved(member.send_message(group_id, "question"))["event_id"]
    member.send_batch(group_id, [f"message {index}" for index in range(600)])
    member.wait_until_all_saved()
    sender.wait_until_joined(group_id)
    require(poll_until(lambda: len(sender.get_texts(group_id)) == 601, 10), "sender is behind")
    time.sleep(1.5)
    clock.advance_hours((20 if is_control else 31) * 24)
    time.sleep(3)
    network.wait_until_ready()

    sender.stop()
    sequence = sender.start(offline=True).get_status()["sequence"]
    sender.send_message(group_id, "answer", parent=parent_id)
    export_path = environment.allocate_path("export.ndjson")
    sender.run("export", export_path, "--after", sequence)
    courier.run("import", export_path)

    def is_delivered() -> bool:
        is_saved = courier.get_status()["unsaved_imports"] == 0
        return is_saved and "answer" in member.get_texts(group_id)

    if poll_until(is_delivered, 90):
        return None
    return (
        "expected the reply at the connected member, which has its parent; got after 90 s: "
        f"delivered {'answer' in member.get_texts(group_id)}, "
        f"unsaved_imports {courier.get_status()['unsaved_imports']}"
    )


if __name__ == "__main__":
    run_script(check)
