"""A LAN peer that repeats `Hello` must not delay a device's deliveries by over 10 s (B7).

`--control` sends as many `Heartbeat` frames instead.
"""

import time
from contextlib import suppress
from pathlib import Path
from threading import Thread

from support.client import ContractError, Device, Environment, wait_until
from support.common import IS_CONTROL, run_scenario
from support.guards import (
    LAN_PROTOCOL,
    TlsClient,
    allocate_port,
    load_credential,
    run_command,
    start_device,
)

HELLO, HEARTBEAT = b"\0", b"\5"
CONNECTION_COUNT, BURST_COUNT, BURST_LENGTH = 63, 3, 2 << 20
DEADLINE_S = 10


def send_frames(connection: TlsClient, payloads: list[bytes]) -> None:
    # A device may close the connection at the second `Hello`.
    with suppress(OSError):
        connection.socket.settimeout(60)
        for _ in range(BURST_COUNT):
            connection.send_frames(payloads)


def get_texts(device: Device, group_id: str) -> list[str]:
    with suppress(ContractError):
        return [message["text"] for message in device.get_messages(group_id)]
    return []


def check_delivery(environment: Environment) -> tuple[bool, str]:
    cluster, port = environment.start_cluster(), allocate_port()
    sender = cluster.create_device("sender").start()
    recipient = start_device(
        cluster.create_device("recipient"), "--lan-listen", f"127.0.0.1:{port}"
    )
    group_id = sender.create_group("group", [recipient])
    sender.send_message(group_id, "first")
    wait_until(lambda: get_texts(recipient, group_id), "the recipient has the first message")

    run_command(
        environment,
        "network",
        "issue-credential",
        "--data-dir",
        Path(cluster.network).parent,
        "--output",
        "peer.json",
    )
    key, signature = load_credential(environment.root / "peer.json")
    connections = [TlsClient(port, LAN_PROTOCOL, key) for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        connection.send_frames([HELLO + signature])
    payload = HEARTBEAT if IS_CONTROL else HELLO + signature
    payloads = [payload] * (BURST_LENGTH // (3 + len(HELLO + signature)))
    for connection in connections:
        Thread(target=send_frames, args=(connection, payloads), daemon=True).start()
    time.sleep(1)

    start_time = time.monotonic()
    sender.wait_until_saved(sender.send_message(group_id, "second"))
    with suppress(ContractError):
        wait_until(
            lambda: "second" in get_texts(recipient, group_id),
            "the recipient has the second message",
            80,
        )
    delay_s = time.monotonic() - start_time
    return delay_s < DEADLINE_S, f"expected the delivery within {DEADLINE_S} s; got {delay_s:.1f} s"


run_scenario(check_delivery)
