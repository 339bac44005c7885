"""A4: a stalled upload must not block a small message that uses chunked transfer encoding.

`--control` sends the same message with `Content-Length`.
"""

import http.client
import socket
import time
from urllib.parse import urlsplit

from support.client import require
from support.clients import run_scenario

BODY = b'{"text": "Evacuate", "urgent": true}'
MAX_DELAY_S = 5


def check_delay(environment, is_control):
    device = environment.start_cluster().create_device("Sender").start()
    group_id = device.create_group("Water", [])
    address = urlsplit(device.url)
    upload_head = (
        f"POST /v1/groups/{group_id}/files?name=map.pdf HTTP/1.1\r\nHost: {address.netloc}\r\n"
        f"Authorization: Bearer {device.token}\r\nContent-Length: 300000\r\n\r\n"
    )
    with socket.create_connection((address.hostname, address.port)) as upload:
        upload.sendall(upload_head.encode() + b"%PDF")
        time.sleep(0.5)
        start_time = time.monotonic()
        connection = http.client.HTTPConnection(address.netloc, timeout=60)
        body = BODY if is_control else iter([BODY])
        connection.request(
            "POST",
            f"/v1/groups/{group_id}/messages",
            body,
            {"Authorization": f"Bearer {device.token}"},
        )
        status = connection.getresponse().status
        delay_s = time.monotonic() - start_time
    require(status == 200, f"the send returned status {status}")
    if delay_s > MAX_DELAY_S:
        return (
            f"a response to {len(BODY)} bytes within {MAX_DELAY_S} s",
            f"a response after {delay_s:.0f} s",
        )
    return None


run_scenario(check_delay)
