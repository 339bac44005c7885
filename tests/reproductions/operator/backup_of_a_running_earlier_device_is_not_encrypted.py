"""O9, O12, A27: the new program sends its commands to a device of 0.1.0 that is still running.

Needs HOSKA_V1_BINARY. `--control` restarts the device with the new program first.
"""

import struct
import zlib

from support.client import Environment, require
from support.common import get_binary, run_script
from support.operator import Network

DRAFT_TEXT = "the shelter is behind the school"
POSITION = b"23.0225N 72.5714E"


def build_photo() -> bytes:
    chunks = [
        b"IHDR" + struct.pack(">IIBBBBB", 1, 1, 8, 0, 0, 0, 0),
        b"tEXtLocation\0" + POSITION,
        b"IDAT" + zlib.compress(bytes(2)),
        b"IEND",
    ]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in chunks
    )


def check_commands(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V1_BINARY"))
    device = network.create_device("amina").start(offline=True)
    group_id = device.create_group("Water", [])
    device.send_message(group_id, DRAFT_TEXT)
    device.binary = environment.binary
    if is_control:
        device.stop()
        device.start(offline=True)

    violations = []
    backup = environment.allocate_path("backup")
    passphrase = "correct horse battery staple\n"
    result = device.run("backup", "--passphrase", backup, stdin=passphrase, check=is_control)
    if any(DRAFT_TEXT.encode() in path.read_bytes() for path in backup.glob("*")):
        violations.append(
            "expected an encrypted backup or none; got a plaintext store, "
            f"exit code {result.returncode} and {result.stderr.strip()!r}"
        )

    photo = environment.allocate_path("photo")
    photo.write_bytes(build_photo())
    result = device.run("send", group_id, "--file", photo, check=is_control)
    device.export_lines()
    messages = [message for message in device.get_messages(group_id) if message.get("attachment")]
    require(messages or result.returncode != 0, "the accepted file is not listed")
    for message in messages:
        route = f"/v1/groups/{group_id}/messages/{message['event_id']}/attachment"
        with device.open_response("GET", route) as response:
            if POSITION in response.read():
                violations.append(
                    "expected a photo without its position or none; got a sealed one with it, "
                    f"and exit code {result.returncode}"
                )
    return "\n".join(violations) or None


run_script(check_commands)
