"""A21: `hoska send NAME` must not choose silently between direct conversations with two users.

Direct conversations have the name that their creator typed, usually that of the other user.
`--control` has both namesakes start the conversation, so that no group has the queried name.
"""

import time

from support.client import require
from support.clients import (
    get_contact,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
)
from support.common import get_texts

TEXT = "Private medical details"


def start_conversation(creator, peer, name):
    group_id = run_json_command(creator, "group", "create", name, get_contact(peer), "--direct")[
        "group_id"
    ]
    wait_for_membership(peer, group_id)
    return group_id


def check_namesakes(cluster, is_control):
    sender, first, second = (
        cluster.create_device(name).start() for name in ("Alice", "Bob", "Bob")
    )
    if is_control:
        start_conversation(first, sender, "Alice")
    else:
        start_conversation(sender, first, "Bob")
    start_conversation(second, sender, "Alice")
    result = run_command(sender, "send", "Bob", TEXT, "--wait")
    require(
        result.returncode in (0, 2), f"hoska send exited with {result.returncode}: {result.stderr}"
    )
    return None if result.returncode == 2 else "with two peers named Bob, `send Bob` exited with 0"


def check_third_party(cluster, is_control):
    sender, peer, third_party = (
        cluster.create_device(name).start() for name in ("Alice", "Carol", "Eve")
    )
    start_conversation(peer, sender, "Direct conversation")
    group_id = start_conversation(third_party, sender, "Alice" if is_control else "Carol")
    run_command(sender, "send", "Carol", TEXT, "--wait")
    time.sleep(2)
    return "`send Carol` was delivered to Eve" if TEXT in get_texts(third_party, group_id) else None


def check_selection(environment, is_control):
    cluster = environment.start_cluster()
    failures = [
        failure
        for check in (check_namesakes, check_third_party)
        if (failure := check(cluster, is_control))
    ]
    return (
        ("exit code 2 with the IDs, and no delivery to another user", "; ".join(failures))
        if failures
        else None
    )


run_scenario(check_selection)
