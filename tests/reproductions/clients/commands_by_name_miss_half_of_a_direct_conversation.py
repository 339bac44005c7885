"""If both users have started a direct conversation, `read --json`, `send --parent` and
`group leave` with the peer's name act on only one of its groups. With `--control`, one user starts
it.
"""

import time

from support.client import Device, Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "The bridge is closed"


def create_direct_group(creator: Device, peer: Device) -> str:
    body = {"name": "Direct", "direct": True, "contacts": [get_contact(peer)]}
    return creator.request_json("POST", "/v1/groups", body)["group_id"]


def run_test(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    carol, dan = (cluster.create_device(name).start(offline=True) for name in ("Carol", "Dan"))
    group_ids = [create_direct_group(carol, dan)]
    if not is_control:
        group_ids.append(create_direct_group(dan, carol))
    for device in (carol, dan):
        device.stop()
        device.start()
    for device in (carol, dan):
        for group_id in group_ids:
            wait_for_membership(device, group_id)
    # A user's first messages are in the group that it has created, which may have either ID.
    event_id = carol.wait_until_saved(carol.send_message(max(group_ids), TEXT))["event_id"]
    wait_until(lambda: get_texts(dan, max(group_ids)), "Dan has the message")

    failures = []
    result = run_command(dan, "--json", "read", "Carol", "--unread")
    if result.returncode == 0 and TEXT not in result.stdout and not result.stderr:
        failures.append("`read Carol --unread --json` prints nothing")
    result = run_command(dan, "send", "Carol", "Understood", "--parent", event_id)
    if result.returncode == 3:
        failures.append(f"`send Carol --parent`: {result.stderr.strip()}")
    if run_command(dan, "group", "leave", "Carol").returncode == 0:
        wait_until_uploaded(dan)
        time.sleep(2)
        if any(group["is_member"] for group in dan.request_json("GET", "/v1/groups")["groups"]):
            failures.append("`group leave Carol` succeeds, and Dan still receives her messages")
    if not failures:
        return None
    return "each command covers the whole conversation, or lists its groups", "; ".join(failures)


run_scenario(run_test)
