"""A21: `hoska send NAME` must not choose a direct conversation that the peer has left over the
current one.

`--control` gives the first conversation the web client's name for direct conversations.
"""

import time

from support.client import require, wait_until
from support.clients import (
    get_contact,
    get_group,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
)
from support.common import get_texts

TEXT = "The truck arrives at noon"


def check_delivery(environment, is_control):
    cluster = environment.start_cluster()
    sender, peer = (cluster.create_device(name).start() for name in ("Alice", "Dana"))
    name = "Direct conversation" if is_control else "Dana"
    old_id = run_json_command(sender, "group", "create", name, get_contact(peer), "--direct")[
        "group_id"
    ]
    wait_for_membership(peer, old_id)
    run_json_command(peer, "group", "leave", old_id)
    wait_until(
        lambda: len(get_group(sender, old_id)["members"]) == 1,
        "the sender has applied the leave",
        20,
    )
    new_id = run_json_command(peer, "group", "create", "Alice", get_contact(sender), "--direct")[
        "group_id"
    ]
    wait_for_membership(sender, new_id)

    result = run_command(sender, "send", "Dana", TEXT, "--wait")
    if result.returncode in (2, 4):
        return None
    require(result.returncode == 0, f"hoska send exited with {result.returncode}: {result.stderr}")
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        if TEXT in get_texts(peer, new_id):
            return None
        time.sleep(0.2)
    state = result.stdout.split()[0]
    return (
        "an error, or delivery to Dana",
        f"{state!r} with standard error {result.stderr!r}, and no delivery",
    )


run_scenario(check_delivery)
