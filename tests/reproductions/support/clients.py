"""Set-up and reporting that the scripts in this directory share."""

from __future__ import annotations

import json
import os
import struct
import subprocess
import sys
import traceback
from collections.abc import Callable

from support.client import Cluster, Device, Environment, HttpError, require, wait_until  # noqa: F401
from support.common import BINARY

COMMAND_TIMEOUT_S = 60

# A scenario returns None if the promise holds, and otherwise the expected and the actual result.
Violation = tuple[str, str] | None


def run_command(
    device: Device, *arguments: str, stdin: bytes = b""
) -> subprocess.CompletedProcess[str]:
    """Run `hoska` with `arguments` on the store of `device`."""
    result = subprocess.run(
        [device.environment.binary, *arguments],
        env={**os.environ, "HOSKA_DATA_DIR": str(device.data_directory)},
        input=stdin,
        capture_output=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    stdout, stderr = (output.decode(errors="replace") for output in (result.stdout, result.stderr))
    return subprocess.CompletedProcess(result.args, result.returncode, stdout, stderr)


def run_json_command(device: Device, *arguments: str) -> dict:
    """Run `hoska --json`, require exit code 0, and return the first output value."""
    result = run_command(device, "--json", *arguments)
    require(
        result.returncode == 0,
        f"hoska {arguments[:2]} exited with {result.returncode}: {result.stderr}",
    )
    return json.loads(result.stdout.splitlines()[0])


def get_contact(device: Device) -> str:
    return run_json_command(device, "me")["contact"]


def get_group(device: Device, group_id: str) -> dict:
    return device.request_json("GET", f"/v1/groups/{group_id}")


def wait_for_membership(device: Device, group_id: str, membership: str = "member") -> None:
    def has_membership() -> bool:
        groups = device.request_json("GET", "/v1/groups")["groups"]
        return any(
            group["group_id"] == group_id and group["membership"] == membership for group in groups
        )

    wait_until(has_membership, f"membership of {device.name} is {membership}", 20)


def wait_until_uploaded(device: Device) -> None:
    wait_until(
        lambda: device.get_status()["unsaved"] == 0, f"{device.name} has no unsaved events", 20
    )


def run_scenario(scenario: Callable[[Environment, bool], Violation]) -> None:
    """Exit with 0 if the promise holds, 1 if it is violated, and 2 if the set-up fails."""
    try:
        with Environment(BINARY) as environment:
            violation = scenario(environment, "--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    if violation:
        print(f"expected: {violation[0]}; got: {violation[1]}")
        sys.exit(1)
    print("the promise holds")


def check_locations(
    environment: Environment, cases: dict[str, tuple[float, float] | None]
) -> Violation:
    """Send each text with `--location`. It must be refused, or give the position in `cases` if
    there is one.
    """
    device = environment.start_cluster().create_device("Sender")
    run_json_command(device, "group", "create", "Water")
    failures = []
    for text, expected in cases.items():
        result = run_command(device, "--json", "send", "Water", "--location", text)
        if result.returncode == 2:
            continue
        require(
            result.returncode == 0, f"hoska send exited with {result.returncode}: {result.stderr}"
        )
        location = json.loads(result.stdout)["location"]
        actual = (round(location["latitude"], 4), round(location["longitude"], 4))
        if actual != expected:
            failures.append(f"{text} was sent as {actual}, expected {expected or 'an error'}")
    return ("an error or the typed position", "; ".join(failures)) if failures else None


def transfer_file(
    environment: Environment, name: str, content: bytes, *options: str
) -> bytes | None:
    """Send `content` with `options`. Return what the recipient downloads, or None if it is
    refused.
    """
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(user).start() for user in ("Sender", "Recipient"))
    group_id = sender.create_group("Water", [recipient])
    wait_for_membership(recipient, group_id)
    input_path, output_path = environment.root / name, environment.allocate_path("download")
    input_path.write_bytes(content)
    result = run_command(
        sender, "--json", "send", "Water", "--file", str(input_path), "--wait", *options
    )
    if result.returncode == 2:
        return None
    require(result.returncode == 0, f"hoska send exited with {result.returncode}: {result.stderr}")
    event_id = json.loads(result.stdout)["event_id"]
    wait_until(lambda: recipient.get_messages(group_id), "the recipient has the message", 20)
    run_json_command(recipient, "download", "Water", event_id, str(output_path))
    return output_path.read_bytes()


def append_tiff_directory(file: bytearray, entries: dict[int, int | bytes]) -> int:
    """Append a little-endian directory, in which an `int` is a LONG and `bytes` exceed 4 bytes.
    Return its offset.
    """
    encoded_entries = b""
    for tag, value in sorted(entries.items()):
        if isinstance(value, int):
            encoded_entries += struct.pack("<HHII", tag, 4, 1, value)
        else:
            field_type = 2 if tag in (270, 271, 272) else 7
            encoded_entries += struct.pack("<HHII", tag, field_type, len(value), len(file))
            file += value + bytes(len(value) % 2)
    offset = len(file)
    file += struct.pack("<H", len(entries)) + encoded_entries + bytes(4)
    return offset


def build_box(name: bytes, *children: bytes) -> bytes:
    content = b"".join(children)
    return struct.pack(">I", len(content) + 8) + name + content


def build_track(
    handler: bytes, sample_size: int, samples_per_chunk: int, chunk_offsets: list[int]
) -> bytes:
    """Return a QuickTime track with uniform chunks. A `soun` track is 16-bit mono PCM."""
    count = len(chunk_offsets)
    if handler == b"soun":
        entry = build_box(
            b"sowt", bytes(7), b"\1", bytes(8), struct.pack(">HHHHI", 1, 16, 0, 0, 8000 << 16)
        )
        time_scale = 8000
    else:
        header = struct.pack(">HHIIIH", 4, 4, 72 << 16, 72 << 16, 0, 1)
        entry = build_box(
            b"raw ", bytes(7), b"\1", bytes(16), header, bytes(32), struct.pack(">Hh", 24, -1)
        )
        time_scale = 10
    sample_count = count * samples_per_chunk
    tables = build_box(
        b"stbl",
        build_box(b"stsd", struct.pack(">II", 0, 1), entry),
        build_box(b"stts", struct.pack(">IIII", 0, 1, sample_count, 1)),
        build_box(b"stsc", struct.pack(">IIIII", 0, 1, 1, samples_per_chunk, 1)),
        build_box(b"stsz", struct.pack(">III", 0, sample_size, sample_count)),
        build_box(b"stco", struct.pack(f">II{count}I", 0, count, *chunk_offsets)),
    )
    media_header = build_box(
        b"mdhd", bytes(12), struct.pack(">II", time_scale, sample_count), bytes(4)
    )
    media = build_box(
        b"mdia",
        media_header,
        build_box(b"hdlr", bytes(4), b"mhlr", handler, bytes(13)),
        build_box(b"minf", tables),
    )
    return build_box(
        b"trak",
        build_box(b"tkhd", struct.pack(">IIII", 3, 0, 0, 1 + (handler == b"soun")), bytes(68)),
        media,
    )


def build_movie(*children: bytes) -> bytes:
    return build_box(
        b"moov", build_box(b"mvhd", bytes(12), struct.pack(">II", 1000, 200), bytes(80)), *children
    )


def drop_user(admin: Device, granter: Device, user: Device, group_id: str) -> None:
    """Make `user` dropped: the offline admin `granter` adds it after `admin` has removed
    `granter`.
    """
    admin.request_json(
        "PUT", f"/v1/groups/{group_id}/members/{granter.get_user_id()}/role", {"role": "admin"}
    )
    granter_id = granter.get_user_id()
    wait_until(
        lambda: granter.get_member_roles(group_id)[granter_id] == "admin",
        "the granter is an admin",
        20,
    )
    granter.stop()
    granter.start(offline=True)
    admin.remove_member(group_id, granter_id)
    wait_until_uploaded(admin)
    granter.add_members(group_id, [user])
    granter.send_message(group_id, "Welcome")
    user.import_lines(granter.export_lines())
    granter.stop()
    wait_for_membership(user, group_id, "dropped")
    wait_until(
        lambda: get_group(admin, group_id)["dropped_users"], "the admin lists the dropped user", 20
    )
