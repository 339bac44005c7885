"""One faulty home must not hide a saved removal from a sender that reaches all other relays (S1,
M2).

The faulty relay omits the removals, and refuses its other queries with `Overloaded`. With
`--control` it omits the same removals, and refuses with `Unavailable`.
"""

import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, run_scenario
from support.guards import OVERLOADED, UNAVAILABLE, FaultyRelay, get_texts

RELAY_COUNT, SENDER_COUNT, GROUP_COUNT, REMOVAL_COUNT = 8, 20, 36, 14


def check_removals(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(RELAY_COUNT)
    admin, removed = (cluster.create_device(name).start() for name in ("admin", "removed"))
    senders = [cluster.create_device(f"sender{index}").start() for index in range(SENDER_COUNT)]
    group_ids = [
        admin.create_group(f"group {index}", [removed, *senders]) for index in range(GROUP_COUNT)
    ]
    for group_id in group_ids:
        admin.wait_until_saved(admin.send_message(group_id, "first"))
    for device in (removed, *senders):
        wait_until(
            lambda: all(get_texts(device, it) for it in group_ids),
            f"{device.name} is in all groups",
            30,
        )
    for sender in senders:
        sender.stop()

    for group_id in group_ids[:REMOVAL_COUNT]:
        admin.remove_member(group_id, removed.get_user_id())
        admin.wait_until_saved(admin.send_message(group_id, "after the removal"))
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removals are saved")
    for sender in senders:
        sender.start(offline=True)
        for group_id in group_ids:
            sender.send_message(group_id, f"draft of {sender.name}")
        sender.stop()

    refusal = UNAVAILABLE if IS_CONTROL else OVERLOADED
    faulty_relay = FaultyRelay(cluster, cluster.relays[0], refusal, group_ids[:REMOVAL_COUNT])
    time.sleep(2)
    for sender in senders:
        sender.start()
        time.sleep(0.5)
    for sender in senders:
        wait_until(
            lambda: sender.get_status()["unsaved"] == 0,
            f"the drafts of {sender.name} are saved",
            60,
            0.2,
        )
    require(faulty_relay.refusal_count > 0, "no query has reached the faulty relay")

    # A removed member keeps its credential, so it can read the same ciphertext from any relay.
    for sender in senders:
        removed.import_lines(sender.export_lines())
    texts = [
        text for group_id in group_ids[:REMOVAL_COUNT] for text in get_texts(removed, group_id)
    ]
    leaked_count = sum(text.startswith("draft") for text in texts)
    draft_count = SENDER_COUNT * REMOVAL_COUNT
    return (
        leaked_count == 0,
        f"expected the removed member to read 0 of {draft_count} drafts; got {leaked_count}",
    )


run_scenario(check_removals)
