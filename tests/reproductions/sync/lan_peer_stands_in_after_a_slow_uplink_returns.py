"""A LAN peer confirms a group although the uplink has returned with a round trip of 3 s.

A sender and its offline LAN peer lose their route, and an admin removes Mallory (saved). After 35 s
the route returns, and the sender writes a message. `--control` has a round trip of 0.3 s.
"""

import time

from support.client import Environment, require, wait_until
from support.common import get_connectivity
from support.sync import (
    SERVER_ADDRESS,
    Link,
    RemoteDevice,
    list_texts,
    run_ip_commands,
    run_scenario,
    start_device,
    start_routed_cluster,
    wait_until_caught_up,
)

LAN_ADDRESS = "127.0.0.1:7450"


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    admin, mallory = (cluster.create_device(name).start() for name in ("admin", "mallory"))
    sender, peer = (
        RemoteDevice(cluster.create_device(name), link).start() for name in ("sender", "peer")
    )
    members = [mallory, sender, peer]
    group_id = admin.create_group("group", members)
    wait_until(lambda: all(group_id in it.get_group_names() for it in members), "all have joined")
    peer.stop()
    sender.stop()
    start_device(peer, "--offline", "--lan-listen", LAN_ADDRESS)
    wait_until_caught_up(start_device(sender, "--lan-peer", LAN_ADDRESS))

    link.set_profile(0.3 if is_control else 3, 250e3, 50e3)
    with link.enter_client_namespace():
        run_ip_commands(f"route del {SERVER_ADDRESS}/32")
    link.is_dropping = True
    admin.remove_member(group_id, mallory.get_user_id())
    wait_until(lambda: admin.get_status()["unsaved"] == 0, "the removal is saved")
    time.sleep(35)
    require(get_connectivity(sender)["lan_peer_count"] == 1, "the sender has no LAN peer")
    with link.enter_client_namespace():
        run_ip_commands(f"route add {SERVER_ADDRESS}/32 dev wan")
    link.is_dropping = False
    sender.wait_until_saved(sender.send_message(group_id, "secret"), 60)

    mallory.stop()  # A removed device downloads its last epochs once per connection.
    wait_until_caught_up(mallory.start())
    texts = list_texts(mallory, group_id)
    return not texts, f"expected the removed member to read [], got {texts}"


run_scenario(run_test)
