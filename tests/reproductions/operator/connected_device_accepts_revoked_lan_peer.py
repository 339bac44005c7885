"""A device that is connected to relays during `publish` must refuse a LAN peer with the revoked
credential.
"""

import time

from support.client import Environment, Json, allocate_port, wait_until
from support.common import poll_until, run_script
from support.operator import Network, UpgradableDevice


def start_with_options(device: UpgradableDevice, *options: str) -> None:
    command = [device.binary, "device", "--data-dir", str(device.data_directory), *options]
    device.process, api = device.environment.start_server(
        command, device.data_directory / "api.json"
    )
    device.url, device.token = api["url"], api["token"]


def get_connectivity(device: UpgradableDevice) -> Json:
    return device.request_json("GET", "/v1/connectivity")


def check_lan_peer(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    laptop, phone = network.create_device("laptop"), network.create_device("phone").start()
    address = f"127.0.0.1:{allocate_port()}"
    start_with_options(laptop, "--lan-listen", address)
    group_id = laptop.create_group("Water", [phone])
    phone.wait_until_joined(group_id)
    phone.stop()
    wait_until(lambda: get_connectivity(laptop)["standby"], "the laptop has both connections", 30)
    time.sleep(3)

    network.run("revoke-credential", "phone")
    network.run("publish")
    # The control learns the directory by reconnecting.
    if is_control:
        laptop.stop()
        start_with_options(laptop, "--lan-listen", address)
    time.sleep(15)
    laptop.wait_until_saved(laptop.send_message(group_id, "after the revocation"))

    start_with_options(phone, "--offline", "--lan-peer", address)
    phone.send_message(group_id, "from the revoked credential")
    if not poll_until(
        lambda: len(phone.get_messages(group_id)) == 2 == len(laptop.get_messages(group_id)), 15
    ):
        return None
    return (
        "expected: the peer with the revoked credential is disconnected; got: 15 s after "
        "`publish`, "
        f"lan_peer_count {get_connectivity(laptop)['lan_peer_count']} and messages in "
        "both directions"
    )


if __name__ == "__main__":
    run_script(check_lan_peer)
