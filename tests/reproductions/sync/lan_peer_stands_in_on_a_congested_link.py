"""On a congested link, a LAN peer stands in for reachable relays and a removed member reads on.

Each sender has 200 kbit/s down with a buffer of 8 s, which another program's download fills, and a
LAN peer without relays. An admin removes Mallory (saved), and 11 s later each sender writes a
message. That is repeated in three groups. `--control` leaves the LAN peers out.
"""

import os
import socket
import threading
import time

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import (
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS, SENDER_COUNT, GROUP_COUNT = "127.0.0.1:7450", 4, 3
BUFFER_S = float(os.environ.get("BUFFER_S", 8))


def start_download(link: Link) -> None:
    server = socket.create_server((SERVER_ADDRESS, 0))
    with link.enter_client_namespace():
        sink = socket.create_connection(server.getsockname())
    source = server.accept()[0]

    def write_bytes() -> None:
        while True:
            source.sendall(bytes(65536))

    def read_bytes() -> None:
        while sink.recv(65536):
            pass

    for target in (write_bytes, read_bytes):
        threading.Thread(target=target, daemon=True).start()


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, links = start_routed_cluster(environment), [Link() for _ in range(SENDER_COUNT)]
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    senders, peers = (
        [RemoteDevice(cluster.create_device(name), link).start() for link in links]
        for name in ("sender", "peer")
    )
    members = [mallory, *senders, *peers]
    group_ids = [admin.create_group("group", members) for _ in range(GROUP_COUNT)]
    wait_until(lambda: all(len(it.get_group_names()) == GROUP_COUNT for it in members), "joined")
    for sender, peer in zip(senders, peers, strict=True):
        peer.stop()
        sender.stop()
        sender.link.set_profile(0.3, 2e5, 1e5)
        sender.link.buffer_s = BUFFER_S
        start_device(peer, "--offline", "--lan-listen", LAN_ADDRESS)
        start_device(sender, *([] if is_control else ["--lan-peer", LAN_ADDRESS]))
    for sender in senders:
        wait_until_caught_up(sender)
        start_download(sender.link)
    time.sleep(8)

    for group_index, group_id in enumerate(group_ids):
        admin.remove_member(group_id, mallory.get_user_id())
        wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
        time.sleep(11)
        start_time, queued = time.monotonic(), {}
        for index, sender in enumerate(senders):
            queued[index] = sender.send_message(group_id, f"{group_index}.{index}")
        while queued and time.monotonic() < start_time + 12:
            for index, operation_id in list(queued.items()):
                if senders[index].get_operation(operation_id)["state"] == "queued":
                    continue
                del queued[index]
                if mallory.get_user_id() in senders[index].get_member_roles(group_id):
                    state = get_connectivity(senders[index])
                    print(
                        f"{group_index}.{index} was sealed for mallory after "
                        f"{time.monotonic() - start_time:.1f} s; edge {state['edge']}"
                    )
            time.sleep(0.1)

    for link in links:
        link.set_profile(0.04, 5e6, 5e6)
    measure_wait(lambda: all(it.get_status()["unsaved"] == 0 for it in senders), 30)
    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    texts = [text for group_id in group_ids for text in list_texts(mallory, group_id)]
    return not texts, f"expected the removed member to read [], got {texts}"


run_scenario(run_test)
