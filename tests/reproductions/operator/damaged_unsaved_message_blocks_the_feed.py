"""One flipped bit in an own message that no relay has must affect only that message."""

import base64
import json

from support.client import Environment, HttpError, require
from support.common import poll_until, run_script
from support.operator import Network


def check_damage(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    sender.wait_until_all_saved()
    sender.stop()
    damaged_id = sender.start(offline=True).send_message(group_id, "damaged")
    lines = list(map(json.loads, sender.export_lines()))
    event_id = sender.get_operation(damaged_id)["event_id"]
    envelope = next(base64.b64decode(line["envelope"]) for line in lines if line["id"] == event_id)
    sender.stop()
    path = sender.data_directory / "device.db"
    content = path.read_bytes()
    require(envelope in content, "device.db does not contain the envelope")
    if not is_control:
        damaged_envelope = envelope[:-20] + bytes([envelope[-20] ^ 1]) + envelope[-19:]
        path.write_bytes(content.replace(envelope, damaged_envelope))
    later_id = sender.start().send_message(group_id, "later")

    def list_defects() -> list[str]:
        defects = []
        if (state := sender.get_operation(later_id)["state"]) != "saved":
            defects.append(f"a later send is {state}")
        operation = sender.get_operation(damaged_id)
        if operation["state"] == "sealed" and operation["error"] is None:
            defects.append("the damaged send is sealed without an error")
        try:
            sender.request_json("GET", "/v1/feed?messages=true")
        except HttpError as error:
            defects.append(f"the feed returns {error.status}")
        return defects

    if poll_until(lambda: not list_defects(), 30):
        return None
    return f"expected: only the damaged send has an error; got after 30 s: {list_defects()}"


if __name__ == "__main__":
    run_script(check_damage)
