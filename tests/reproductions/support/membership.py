"""Shared set-up for the membership reproductions."""

from __future__ import annotations

import ctypes
import json
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Sequence

from support.client import (  # noqa: F401
    Cluster,
    ContractError,
    Device,
    Environment,
    HttpError,
    Json,
    require,
    wait_until,
)
from support.common import BINARY, get_membership

CLONE_NEWNET = 0x40000000
# In `interrupt_addition`. A grant with its key has over 1,500 bytes.
MAX_PACKET_LENGTH = 1200


def run_init(
    cluster: Cluster, device: Device, arguments: Sequence[str], standard_input: str = ""
) -> Json:
    command = [
        cluster.environment.binary,
        "init",
        "--json",
        "--data-dir",
        str(device.data_directory),
    ]
    command += ["--network", cluster.network, *arguments]
    result = subprocess.run(
        command,
        cwd=cluster.environment.root,
        input=standard_input,
        capture_output=True,
        text=True,
        timeout=20,
    )
    require(
        result.returncode == 0,
        f"hoska init exited with code {result.returncode}: {result.stderr[-300:]!r}",
    )
    return json.loads(result.stdout)


def create_user(cluster: Cluster, name: str) -> Device:
    """Return a stopped device with the attributes `recovery_key` and `user_id`."""
    device = Device(cluster.environment, name)
    output = run_init(cluster, device, ["--name", name])
    device.recovery_key, device.user_id = output["recovery_key"], output["user_id"]
    return device


def recover_user(cluster: Cluster, original: Device, name: str, *arguments: str) -> Device:
    """Run `hoska init --recover` with the recovery key of `original`. The device is not started."""
    device = Device(cluster.environment, name)
    run_init(
        cluster,
        device,
        ["--name", original.name, "--recover", *arguments],
        original.recovery_key + "\n",
    )
    device.recovery_key, device.user_id = original.recovery_key, original.user_id
    return device


def link_sibling(cluster: Cluster, linker: Device, name: str) -> Device:
    """Start a new connected device, link it from `linker`, and wait until it knows its user."""
    sibling = cluster.create_device(name, link=True).start()
    linker.link_device(sibling)
    sibling.user_id = wait_until(sibling.get_user_id, f"{name} is linked", 90)
    sibling.recovery_key = getattr(linker, "recovery_key", None)
    return sibling


def restart_device(device: Device, offline: bool = False) -> Device:
    device.stop()
    return device.start(offline=offline)


def get_device_id(device: Device) -> str:
    return device.get_identity()["device_id"]


def get_marks(device: Device, group_id: str) -> dict[str, bool]:
    """Return `after_removal` by message text."""
    return {message["text"]: message["after_removal"] for message in device.get_messages(group_id)}


def wait_for_membership(
    devices: Sequence[Device], group_id: str, expected: str = "member", timeout_s: float = 15
) -> None:
    for device in devices:
        description = f"membership on {device.name} is {expected}"
        wait_until(
            lambda: get_membership(device, group_id) == expected, description, timeout_s, 0.05
        )


def wait_for_text(
    devices: Sequence[Device], group_id: str, text: str, timeout_s: float = 15
) -> None:
    for device in devices:
        wait_until(
            lambda: text in get_marks(device, group_id),
            f"{device.name} has {text!r}",
            timeout_s,
            0.05,
        )


def wait_for_uploads(*devices: Device, timeout_s: float = 15) -> None:
    for device in devices:
        wait_until(
            lambda: device.get_status()["unsaved"] == 0,
            f"unsaved is 0 on {device.name}",
            timeout_s,
            0.05,
        )


def save_export(forwarder: Device, device: Device) -> None:
    forwarder.import_lines(device.export_lines())
    wait_until(lambda: forwarder.get_status()["unsaved_imports"] == 0, "the file is saved", 30)


def send_saved(device: Device, group_id: str, text: str, **fields: object) -> str:
    """Send `text`, wait until it is saved, and return its event ID."""
    return device.wait_until_saved(device.send_message(group_id, text, **fields))["event_id"]


def leave_group(device: Device, group_id: str, **options: object) -> None:
    device.request_json("DELETE", f"/v1/groups/{group_id}/members/{device.get_user_id()}", options)


def poll_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Like `wait_until`, but return False after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def run_scenario(
    scenario: Callable[[Cluster], tuple[object, object]], relay_count: int = 3
) -> None:
    """Exit with 0 if `scenario` returns equal expected and actual values, 1 if not, and 2 if it
    raises.
    """
    try:
        with Environment(BINARY) as environment:
            expected, actual = scenario(environment.start_cluster(relay_count))
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected {expected}, got {actual}")
    sys.exit(0 if expected == actual else 1)


def reset_devices(device: Device, kept_device_ids: Sequence[str] = ()) -> None:
    body = {"recovery_key": device.recovery_key, "kept_device_ids": list(kept_device_ids)}
    device.request_json("POST", "/v1/devices/reset", body)


def grow_user_log(cluster: Cluster, device: Device, cycle_count: int) -> None:
    """Link and revoke `cycle_count` devices, which adds two entries each to the user's log."""
    for index in range(cycle_count):
        sibling = Device(cluster.environment, f"temporary-{index}")
        link_request = run_init(cluster, sibling, ["--link"])["link_request"]
        shutil.rmtree(sibling.data_directory)
        device.revoke_device(
            device.request_json("POST", "/v1/devices", {"link_request": link_request})["device_id"]
        )


def remove_key_author(cluster: Cluster, is_offline: bool) -> tuple[str, Device, Device]:
    """Return a group, its creator and a member, after the removal of the author of the last ten
    keys.

    The member has sent "old" under the last of those keys. With `is_offline`, the creator has
    missed them.
    """
    creator, author, member = (
        create_user(cluster, name).start() for name in ("creator", "author", "member")
    )
    group_id = creator.create_group("group", [author, member])
    wait_for_membership([author, member], group_id)
    send_saved(member, group_id, "history")
    wait_for_uploads(creator)
    restart_device(creator, offline=True)
    author.wait_until_saved(author.send_batch(group_id, ["."] * 5000)[-1], 30)
    send_saved(author, group_id, "last from author")
    wait_for_text([member], group_id, "last from author", 30)
    send_saved(member, group_id, "old")
    if is_offline:
        creator.remove_member(group_id, author.user_id)
    restart_device(creator)
    wait_for_text([creator], group_id, "old", 30)
    if not is_offline:
        creator.remove_member(group_id, author.user_id)
    wait_until(
        lambda: author.user_id not in member.get_member_roles(group_id), "member has the removal"
    )
    time.sleep(3)
    return group_id, creator, member


def enter_network_namespace() -> None:
    """Give this process and its later children their own loopback interface and packet filter."""
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def interrupt_addition(admin: Device, invitee: Device) -> str:
    """Add `invitee` to a new group, and kill the connected `admin` after the response and before
    the upload. It needs `enter_network_namespace`.
    """
    group_id = admin.create_group("group", [])
    wait_for_uploads(admin)
    # The lookup and the comparison fit into shorter packets than the grant. A reset also discards
    # what the kernel would retransmit after the kill.
    api_port = admin.url.rsplit(":", 1)[1].strip("/")
    rules = "table inet repro { chain input { type filter hook input priority 0;"
    rules += f" tcp sport {api_port} accept; tcp dport {api_port} accept;"
    rules += f" meta l4proto tcp meta length > {MAX_PACKET_LENGTH} reject with tcp reset; }}; }}\n"
    contacts = [invitee.get_identity()["contact"]]
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    admin.request_json("POST", f"/v1/groups/{group_id}/members", {"contacts": contacts})
    require(invitee.user_id in admin.get_member_roles(group_id), "the grant is not sealed")
    admin.process.kill()
    subprocess.run(["nft", "delete", "table", "inet", "repro"], check=True)
    time.sleep(2)
    require(
        get_membership(invitee, group_id) is None, "the invitation was uploaded before the kill"
    )
    return group_id
