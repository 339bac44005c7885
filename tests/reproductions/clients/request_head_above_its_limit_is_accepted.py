"""A7: a request whose head exceeds 128 KiB must get a 4xx status.

`--control` sends a head of 1 MiB.
"""

import socket
from contextlib import suppress
from urllib.parse import urlsplit

from support.clients import run_scenario

REQUEST_COUNT = 5


def check_head_limit(environment, is_control):
    device = environment.start_cluster().create_device("Device").start()
    address, padding_size = urlsplit(device.url), 1 << 20 if is_control else 140_000
    head = f"GET /v1/me HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {device.token}\r\n"
    request = f"{head}X-Padding: {'a' * padding_size}\r\n\r\n".encode()
    accepted_count = 0
    for _ in range(REQUEST_COUNT):
        with (
            socket.create_connection((address.hostname, address.port), 10) as connection,
            suppress(ConnectionError),
        ):
            connection.sendall(request)
            accepted_count += connection.recv(100).startswith(b"HTTP/1.1 200")
    if accepted_count:
        return (
            "a 4xx status",
            f"status 200 for {accepted_count} of {REQUEST_COUNT} heads of {len(request)} bytes",
        )
    return None


run_scenario(check_head_limit)
