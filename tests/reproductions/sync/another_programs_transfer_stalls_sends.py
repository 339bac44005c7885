"""While another program's TCP transfer fills the link's buffer, urgent sends take over ten seconds.

Three senders each have 1 Mbit/s down, 200 kbit/s up, a round trip of 0.1 s and a buffer of 3 s. One
TCP connection of another program uploads on each link. Each sender sends three urgent messages, 15
s apart. `--control` leaves the upload out, and `--download` reverses its direction.
"""

import socket
import sys
import threading
import time

from support.client import Environment, wait_until
from support.sync import (
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

SENDER_COUNT, MESSAGE_COUNT, INTERVAL_S, DEADLINE_S, OBSERVATION_S = 3, 3, 15, 10, 30


def start_transfer(link: Link) -> None:
    server = socket.create_server((SERVER_ADDRESS, 0))
    with link.enter_client_namespace():
        source = socket.create_connection(server.getsockname())
    sink = server.accept()[0]
    if "--download" in sys.argv:
        source, sink = sink, source

    def write_bytes() -> None:
        while True:
            source.sendall(bytes(65536))

    def read_bytes() -> None:
        while sink.recv(65536):
            pass

    for target in (write_bytes, read_bytes):
        threading.Thread(target=target, daemon=True).start()


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, senders = start_routed_cluster(environment), []
    recipient = cluster.create_device("recipient").start()
    for index in range(SENDER_COUNT):
        link = Link()
        link.set_profile(0.1, 1e6, 2e5)
        link.buffer_s = 3
        senders.append(RemoteDevice(cluster.create_device(f"sender{index}"), link).start())
    group_id = recipient.create_group("group", senders)
    for sender in senders:
        wait_until(lambda: group_id in sender.get_group_names(), f"{sender.name} has joined")
        wait_until_caught_up(sender)
    for sender in [] if is_control else senders:
        start_transfer(sender.link)

    send_times, delays_s, start_time = {}, {}, time.monotonic()
    while len(delays_s) < SENDER_COUNT * MESSAGE_COUNT:
        now, sent_count = time.monotonic(), len(send_times) // SENDER_COUNT
        if now > start_time + MESSAGE_COUNT * INTERVAL_S + OBSERVATION_S:
            break
        if sent_count < MESSAGE_COUNT and now >= start_time + (sent_count + 1) * INTERVAL_S:
            for sender in senders:
                send_times[text := f"{sender.name} {sent_count}"] = time.monotonic()
                sender.send_message(group_id, text, urgent=True)
        for text in list_texts(recipient, group_id):
            delays_s.setdefault(text, round(time.monotonic() - send_times[text], 1))
        time.sleep(0.2)
    results = [delays_s.get(text) for text in sorted(send_times)]
    return (
        all(delay_s is not None and delay_s <= DEADLINE_S for delay_s in results),
        f"expected every delivery within {DEADLINE_S} s, got {results}",
    )


run_scenario(run_test)
