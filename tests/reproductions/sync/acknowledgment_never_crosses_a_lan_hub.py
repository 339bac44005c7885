"""The sender of an urgent message gets no acknowledgment from an indirect LAN peer.

Two phones dial one laptop, as in docs/sync.md. `--control` makes the sender the listening device.
"""

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_device, start_routed_cluster

LAN_ADDRESS, TIMEOUT_S = "127.0.0.1:7450", 45


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    laptop = start_device(cluster.create_device("laptop"), "--offline", "--lan-listen", LAN_ADDRESS)
    phones = [
        start_device(cluster.create_device(name), "--offline", "--lan-peer", LAN_ADDRESS)
        for name in ("alice", "bob")
    ]
    group_id = laptop.create_group("group", phones)
    laptop.send_message(group_id, "first")
    wait_until(
        lambda: all(list_texts(phone, group_id) for phone in phones),
        "the phones have joined",
    )
    sender = laptop if is_control else phones[0]
    sender.send_message(group_id, "Evacuate", urgent=True)
    wait_until(
        lambda: all("Evacuate" in list_texts(device, group_id) for device in [laptop, *phones]),
        "all have the message",
    )

    def count_acknowledgments() -> int:
        return len(sender.get_messages(group_id)[-1]["acknowledged_by"])

    delay_s = measure_wait(lambda: count_acknowledgments() == 2, TIMEOUT_S, 0.2)
    return (
        delay_s is not None,
        f"expected 2 acknowledgments within {TIMEOUT_S} s, got {count_acknowledgments()}",
    )


run_scenario(run_test)
