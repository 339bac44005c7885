"""One flipped bit in the stored copy of an applied message must not make the conversation
unreadable.
"""

import base64
import json

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.followup import Network, request_status

MESSAGE_COUNT = 20


def check_reading(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    sender.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    wait_until(
        lambda: len(reader.get_texts(group_id)) == MESSAGE_COUNT, "the reader has all messages"
    )
    event_id = reader.get_messages(group_id)[MESSAGE_COUNT // 2]["event_id"]
    lines = map(json.loads, reader.export_lines())
    envelope = next(base64.b64decode(line["envelope"]) for line in lines if line["id"] == event_id)
    reader.stop()
    path = reader.data_directory / "device.db"
    content = bytearray(path.read_bytes())
    require(envelope in content, "device.db does not contain the envelope")
    if not is_control:
        damaged_envelope = envelope[:-20] + bytes([envelope[-20] ^ 1]) + envelope[-19:]
        path.write_bytes(content.replace(envelope, damaged_envelope))

    reader.start().import_lines(sender.export_lines())
    sender.wait_until_saved(sender.send_message(group_id, "new message"))
    if poll_until(lambda: "new message" in reader.run("read", group_id, check=False).stdout, 15):
        return None
    status, body = request_status(reader, "GET", f"/v1/groups/{group_id}/messages")
    return (
        f"expected: `read` prints the intact messages and the new one; got: {status} "
        f"{body.decode()}"
    )


if __name__ == "__main__":
    run_script(check_reading)
