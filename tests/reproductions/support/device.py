"""Code that the reproduction scripts of this directory share."""

from __future__ import annotations

import base64
import json
import os
import re
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from support.client import Device, Environment, HttpError, require, wait_until
from support.common import BINARY

NAMESPACE_VARIABLE = "HOSKA_REPRO_IN_NAMESPACES"
CLASS_OFFSET = 33
CLASS_CONTROL, CLASS_URGENT, CLASS_MESSAGE, CLASS_BULK = range(4)


class PromiseViolation(Exception):
    """The message has the expected and the actual result."""


def run_scenario(scenario: Callable[[Environment], None]) -> None:
    """Exit with 0 if `scenario` returns, 1 on a PromiseViolation, and 2 on any other exception."""
    try:
        with Environment(BINARY) as environment:
            scenario(environment)
    except PromiseViolation as violation:
        print(violation)
        sys.exit(1)
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print("the promise holds")


def enter_namespaces() -> None:
    """Execute the script again in a private mount namespace and a private network namespace."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        user_options = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        os.execvp(
            "unshare", ["unshare", *user_options, "--mount", "--net", sys.executable, *sys.argv]
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def mount_tmpfs(path: Path, size_mib: int) -> None:
    path.mkdir(exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", str(path)], check=True
    )


def unmount(path: Path) -> None:
    subprocess.run(["umount", "--lazy", str(path)], check=False)


def fill_disk(path: Path) -> None:
    """Append to the file `path` until ENOSPC."""
    with path.open("ab", buffering=0) as file:
        for block_size in (1 << 20, 4096):
            try:
                while file.write(bytes(block_size)):
                    pass
            except OSError:
                pass


def get_event_class(line: bytes) -> int:
    return base64.b64decode(json.loads(line)["envelope"])[CLASS_OFFSET]


def wait_for_cascade(device: Device, timeout_s: float = 30) -> None:
    wait_until(
        lambda: device.get_status()["pending"] == 0, f"pending is 0 on {device.name}", timeout_s
    )


def transfer_events(source: Device, *destinations: Device) -> None:
    lines = source.export_lines()
    for destination in destinations:
        destination.import_lines(lines)
        wait_for_cascade(destination)


def wait_for_group(devices: Sequence[Device], group_id: str, timeout_s: float = 20) -> None:
    for device in devices:
        wait_until(
            lambda: group_id in device.get_group_names(),
            f"{device.name} lists the group",
            timeout_s,
        )


def wait_until_all_saved(device: Device, timeout_s: float = 30) -> None:
    wait_until(
        lambda: device.get_status()["unsaved"] == 0, f"unsaved is 0 on {device.name}", timeout_s
    )


def get_membership(device: Device, group_id: str) -> str:
    return device.request_json("GET", f"/v1/groups/{group_id}")["membership"]


def send_file(device: Device, group_id: str, content: bytes, query: str = "") -> str:
    with device.open_response(
        "POST", f"/v1/groups/{group_id}/files?name=data.bin{query}", content
    ) as response:
        return json.loads(response.read())["operation_id"]


def request_attachment(device: Device, group_id: str, event_id: str) -> tuple[int, bytes]:
    with device.open_response(
        "GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"
    ) as response:
        return response.status, response.read()


def request_status(
    device: Device, method: str, path: str, body: dict | None = None
) -> tuple[int, str]:
    """Return the HTTP status and the body, also for an error."""
    try:
        with device.open_response(
            method, path, None if body is None else json.dumps(body).encode()
        ) as response:
            return response.status, response.read().decode()
    except HttpError as error:
        return error.status, error.body.decode()


@contextmanager
def inject_fault(
    device: Device, file_name: str, system_call: str, error: str, when: str
) -> Iterator[Path]:
    """Fail the calls `when` (strace syntax) of `system_call` on one file of the store. Yields the
    trace's path.
    """
    trace_path = device.environment.allocate_path("strace")
    log_path = device.environment.allocate_path("strace-log")
    command = [
        "strace",
        "-f",
        "-p",
        str(device.process.pid),
        "-o",
        str(trace_path),
        "-e",
        f"trace={system_call}",
    ]
    command += [
        "-P",
        str(device.data_directory / file_name),
        "-e",
        f"inject={system_call}:error={error}:when={when}",
    ]
    tracer = device.environment.start_process(command, log_path)
    wait_until(lambda: b"attached" in log_path.read_bytes(), "strace is attached")
    try:
        yield trace_path
    finally:
        tracer.send_signal(signal.SIGINT)
        # strace can wait without end for a process that exits meanwhile. A kill detaches it too.
        if not tracer.wait_for_exit(10):
            tracer.kill()


def wait_until_caught_up(device: Device, timeout_s: float = 30) -> None:
    wait_until(
        lambda: device.request_json("GET", "/v1/connectivity")["is_caught_up"],
        "is_caught_up",
        timeout_s,
    )


def create_group_with_dropped_member(creator: Device, admin: Device, member: Device) -> str:
    """`admin` adds `member` offline, concurrently with its own removal. Stops `admin`, and returns
    the group ID.
    """
    group_id = creator.create_group("relief", [])
    creator.add_members(group_id, [admin], role="admin")
    wait_for_group([admin], group_id)
    wait_until_all_saved(creator)
    admin.stop()
    admin.start(offline=True)
    creator.remove_member(group_id, admin.get_user_id())
    wait_until_all_saved(creator)
    admin.add_members(group_id, [member])
    admin.send_message(group_id, "welcome")
    transfer_events(admin, member)
    admin.stop()
    wait_until(lambda: get_membership(member, group_id) == "dropped", "the member is dropped", 30)
    wait_until(
        lambda: creator.request_json("GET", f"/v1/groups/{group_id}")["dropped_users"],
        "the creator lists it",
    )
    return group_id


def export_after(device: Device, after: int) -> tuple[list[bytes], int]:
    """Return the lines of an incremental export, and the `after` of the next one."""
    with device.open_response(
        "POST", "/v1/export", json.dumps({"after": after}).encode()
    ) as response:
        return response.read().splitlines(), int(response.getheader("Hoska-Feed-Sequence"))


def start_with_options(
    device: Device, options: Sequence[str], command_prefix: Sequence[str] = ()
) -> None:
    command = [
        *command_prefix,
        device.environment.binary,
        "device",
        "--data-dir",
        str(device.data_directory),
        *options,
    ]
    device.process, api = device.environment.start_server(
        command, device.data_directory / "api.json"
    )
    device.url, device.token = api["url"], api["token"]


def drop_connections(device: Device) -> None:
    """Drop the packets of the device's current outgoing connections. New connections work."""
    api_port = device.url.rsplit(":", 1)[1].strip("/")
    sockets = subprocess.run(
        ["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True
    )
    lines = [line for line in sockets.stdout.splitlines() if f"pid={device.process.pid}," in line]
    ports = {re.search(r":(\d+)\s", line).group(1) for line in lines} - {api_port}
    require(ports, "the device has no outgoing connection")
    port_set = "{" + ",".join(ports) + "}"
    rules = "table inet repro { chain input { type filter hook input priority 0;"
    rules += f" tcp sport {port_set} drop; tcp dport {port_set} drop; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_command(environment: Environment, *arguments: object) -> None:
    """Run `hoska` with a passphrase on standard input."""
    command = [environment.binary, *map(str, arguments)]
    result = subprocess.run(
        command, input=b"correct horse battery staple\n", capture_output=True, timeout=60
    )
    require(
        result.returncode == 0,
        f"{arguments[0]} exited with code {result.returncode}: {result.stderr!r}",
    )
