"""On a LAN, a new member never gets a reply to a message from before its addition, nor anything
below that reply.

Two offline devices are LAN peers. Alice writes a message, adds Bob, and replies to that message.
`--control` sends the same text without a parent.
"""

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_device, start_routed_cluster

LAN_ADDRESS, TIMEOUT_S = "127.0.0.1:7450", 30


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    alice = start_device(cluster.create_device("alice"), "--offline", "--lan-listen", LAN_ADDRESS)
    bob = start_device(cluster.create_device("bob"), "--offline", "--lan-peer", LAN_ADDRESS)
    group_id = alice.create_group("group", [])
    operation_id = alice.send_message(group_id, "before the addition")
    alice.export_lines()  # Seals the draft, as any earlier sync would.
    parent_id = alice.get_operation(operation_id)["event_id"]
    alice.add_members(group_id, [bob])
    alice.send_message(group_id, "welcome")
    wait_until(lambda: list_texts(bob, group_id) == ["welcome"], "bob has joined over the LAN")

    alice.send_message(
        group_id, "urgent reply", urgent=True, **({} if is_control else {"parent": parent_id})
    )
    delay_s = measure_wait(lambda: "urgent reply" in list_texts(bob, group_id), TIMEOUT_S, 0.2)
    missing = bob.request_json("GET", "/v1/held")["missing"]
    got = (
        f"it after {delay_s:.1f} s"
        if delay_s is not None
        else f"nothing after {TIMEOUT_S} s, and /v1/held {missing}"
    )
    return delay_s is not None and delay_s <= 10, f"expected the reply within 10 s, got {got}"


run_scenario(run_test)
