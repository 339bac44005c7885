"""A file never reaches a LAN device that is connected to its sender through a third member.

Two phones dial one laptop, as in docs/sync.md. `--control` opens the file on the laptop first.
"""

import os

from support.client import Device, Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_device, start_routed_cluster

LAN_ADDRESS, TIMEOUT_S = "127.0.0.1:7450", 45


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    laptop = start_device(cluster.create_device("laptop"), "--offline", "--lan-listen", LAN_ADDRESS)
    sender, recipient = (
        start_device(cluster.create_device(name), "--offline", "--lan-peer", LAN_ADDRESS)
        for name in ("alice", "bob")
    )
    group_id, content = (
        laptop.create_group("group", [sender, recipient]),
        os.urandom(40_000),
    )
    laptop.send_message(group_id, "first")
    wait_until(lambda: list_texts(sender, group_id), "the sender has joined")
    with sender.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=map.bin&keep_metadata=true", content
    ):
        pass
    wait_until(
        lambda: len(list_texts(recipient, group_id)) == 2,
        "the recipient has the file's message",
    )
    event_id, responses = recipient.get_messages(group_id)[-1]["event_id"], []

    def has_downloaded_file(device: Device) -> bool:
        with device.open_response(
            "GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        ) as response:
            responses.append(response.read())
        return responses[-1] == content

    if is_control:
        wait_until(lambda: has_downloaded_file(laptop), "the laptop has the file")
    delay_s = measure_wait(lambda: has_downloaded_file(recipient), TIMEOUT_S, 0.2)
    got = (
        f"it after {delay_s:.1f} s"
        if delay_s is not None
        else f"{responses[-1].decode()} after {TIMEOUT_S} s"
    )
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the file within 10 s, got {got}",
    )


run_scenario(run_test)
