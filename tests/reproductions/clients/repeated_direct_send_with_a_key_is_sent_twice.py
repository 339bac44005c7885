"""A repeated `send NAME --idempotency-key` sends again once the pair has a second group."""

import time

from support.client import Environment
from support.clients import (
    Violation,
    get_contact,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "Send 40 more tents"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name) for name in ("Amina", "Bao"))
    pairs = {}
    for creator, peer in ((amina, bao), (bao, amina)):
        group = run_json_command(creator, "group", "create", "Chat", get_contact(peer), "--direct")
        pairs[group["group_id"]] = (creator, peer)
    # A name selects the lowest group ID, so the creator of that group is not affected.
    sender, recipient = pairs[min(pairs) if is_control else max(pairs)]
    command = ("send", recipient.name, TEXT, "--idempotency-key", "order-17")
    run_json_command(sender, *command)
    for device in (amina.start(), bao.start()):
        for group_id in pairs:
            wait_for_membership(device, group_id)
    run_json_command(sender, *command)
    wait_until_uploaded(sender)
    time.sleep(2)
    copy_count = sum(get_texts(recipient, group_id).count(TEXT) for group_id in pairs)
    return None if copy_count == 1 else ("1 message", f"{copy_count} messages")


run_scenario(reproduce)
