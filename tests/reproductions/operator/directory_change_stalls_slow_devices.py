"""A connected device on a 56 kbit/s link must get an urgent message within 10 s, also right after
`publish`.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from support.client import Environment, allocate_port
from support.common import poll_until, run_script
from support.operator import Network

REVOCATION_COUNT = 2500
BYTES_PER_SECOND = 56_000 // 8


class SlowLink:
    """TCP proxies in front of the relays. Device connections that open while `is_slow` share one
    downlink.
    """

    def __init__(self) -> None:
        self.is_slow = False
        self.lock = threading.Lock()

    def start_proxy(self, port: int, relay_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(
            target=self.accept_connections, args=(listener, relay_port), daemon=True
        ).start()

    def accept_connections(self, listener: socket.socket, relay_port: int) -> None:
        while True:
            client, _ = listener.accept()
            with suppress(OSError):
                hello = client.recv(4096)
                is_slow = (
                    self.is_slow and b"hoska-relay" not in hello and b"hoska-admin" not in hello
                )
                relay = socket.create_connection(("127.0.0.1", relay_port))
                relay.sendall(hello)
                for arguments in ((client, relay, False), (relay, client, is_slow)):
                    threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, is_slow: bool) -> None:
        with suppress(OSError):
            while chunk := source.recv(500 if is_slow else 65536):
                if is_slow:
                    with self.lock:
                        time.sleep(len(chunk) / BYTES_PER_SECOND)
                destination.sendall(chunk)
        for end in (source, destination):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def check_delivery(environment: Environment, is_control: bool) -> str | None:
    network, link = Network(environment), SlowLink()
    for relay in network.relays:
        relay_port = allocate_port()
        relay.config_file.write_text(
            relay.config_file.read_text().replace(relay.address, f"127.0.0.1:{relay_port}")
        )
        link.start_proxy(int(relay.address.split(":")[1]), relay_port)
    # Without `relay.toml`, a change does not rewrite the operator's copy of each relay's directory.
    for path in network.directory.glob("relays/*/relay.toml"):
        path.unlink()
    for _ in range(REVOCATION_COUNT):
        network.run("revoke-credential", "--unlisted", os.urandom(32).hex())
    network.start().run("publish")
    sender, recipient = (
        network.create_device("sender").start(),
        network.create_device("recipient").start(),
    )
    group_id = sender.create_group("Water", [recipient])
    recipient.wait_until_joined(group_id)
    recipient.stop()
    link.is_slow = True
    recipient.start()
    time.sleep(8)

    if not is_control:
        network.run("set-retention", "--days", 90)
        network.run("publish")
    time.sleep(1)
    sender.wait_until_saved(sender.send_message(group_id, "Evacuate", urgent=True))
    saved_at = time.monotonic()
    poll_until(lambda: recipient.get_messages(group_id), 60)
    delay_s = time.monotonic() - saved_at
    return f"expected: delivery within 10 s; got: {delay_s:.1f} s" if delay_s > 10 else None


if __name__ == "__main__":
    run_script(check_delivery)
