"""A connected device whose backup has found a damaged event must fetch that event again."""

import base64
import json
import time

from support.client import Environment, require, wait_until
from support.common import run_script
from support.operator import Network


def check_backup(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    sender.send_batch(group_id, [f"message {index}" for index in range(300)])
    wait_until(lambda: len(reader.get_texts(group_id)) == 300, "the reader has all messages")
    event_id = reader.get_messages(group_id)[10]["event_id"]
    lines = map(json.loads, reader.export_lines())
    envelope = next(base64.b64decode(line["envelope"]) for line in lines if line["id"] == event_id)
    reader.stop()
    path = reader.data_directory / "device.db"
    content = path.read_bytes()
    require(envelope in content, "device.db does not contain the envelope")
    if not is_control:
        damaged_envelope = envelope[:-20] + bytes([envelope[-20] ^ 1]) + envelope[-19:]
        path.write_bytes(content.replace(envelope, damaged_envelope))
    reader.start()
    for _ in range(10):
        result = reader.run("backup", environment.allocate_path("backup"), check=False)
        if result.returncode == 0:
            return None
        time.sleep(3)
    return f"expected: a backup succeeds within 30 s; got 10 times: {result.stderr.strip()}"


if __name__ == "__main__":
    run_script(check_backup)
