"""`hoska send NAME` selects a direct conversation with a queued leave instead of its successor.

With `--control`, an export seals the leave first.
"""

from support.client import Device, Environment
from support.clients import Violation, run_command, run_scenario, wait_until_uploaded

# The selection depends on the order of two random IDs.
PEER_COUNT = 10


def create_conversation(device: Device, peer: Device) -> str:
    body = {"name": "Direct", "direct": True, "contacts": [peer.get_identity()["contact"]]}
    return device.request_json("POST", "/v1/groups", body)["group_id"]


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    sender = cluster.create_device("Amina").start()
    peers = [cluster.create_device(f"Peer{index}").start() for index in range(PEER_COUNT)]
    group_ids = [create_conversation(sender, peer) for peer in peers]
    wait_until_uploaded(sender)
    sender.stop()
    sender.start(offline=True)
    errors = []
    for peer, group_id in zip(peers, group_ids, strict=True):
        sender.send_message(group_id, "Goodbye")
        sender.remove_member(group_id, sender.get_user_id())
        if is_control:
            sender.export_lines()
        create_conversation(sender, peer)
        result = run_command(sender, "send", peer.name, "Hello")
        if result.returncode:
            errors.append(result.stderr.strip())
    return ("accepted sends", f"{len(errors)} refusals: {errors[0]}") if errors else None


run_scenario(reproduce)
