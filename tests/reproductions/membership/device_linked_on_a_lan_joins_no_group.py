#!/usr/bin/env python3
"""A device that is linked on a LAN joins no group of which no other peer is a member.

With --control, another member of the group is a LAN peer too.
"""

import socket

from support.client import Cluster, Device, wait_until
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_uploads,
)


def allocate_address() -> str:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def start_on_lan(device: Device, *arguments: str) -> Device:
    environment, directory = device.environment, device.data_directory
    command = [environment.binary, "device", "--data-dir", str(directory), "--offline", *arguments]
    device.process, api = environment.start_server(command, directory / "api.json")
    device.url, device.token = api["url"], api["token"]
    return device


def run_link(cluster: Cluster) -> tuple[object, object]:
    phone, member = (create_user(cluster, name).start() for name in ("phone", "member"))
    group_id = phone.create_group("group", [member])
    wait_for_membership([member], group_id)
    send_saved(phone, group_id, "history")
    wait_for_uploads(phone)
    phone.stop()
    member.stop()

    address = allocate_address()
    start_on_lan(phone, "--lan-listen", address)
    if IS_CONTROL:
        start_on_lan(member, "--lan-peer", address)
    laptop = start_on_lan(cluster.create_device("laptop", link=True), "--lan-peer", address)
    phone.link_device(laptop)
    wait_until(laptop.get_user_id, "laptop is linked")
    phone.send_message(group_id, "new")

    def list_texts() -> list[str]:
        return sorted(get_marks(laptop, group_id)) if get_membership(laptop, group_id) else []

    poll_until(lambda: len(list_texts()) == 2, 20)
    actual = {"membership": get_membership(laptop, group_id), "texts": list_texts()}
    return {"membership": "member", "texts": ["history", "new"]}, actual


run_scenario(run_link)
