"""A file's message that retention keeps for a reply must be readable, or reported as deleted."""

import json
import time

from support.client import Environment, HttpError, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

CONTENT = bytes(range(256)) * 400


def check_file(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader, joiner = (
        network.create_device(name).start() for name in ("sender", "reader", "joiner")
    )
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()
    with sender.open_response("POST", f"/v1/groups/{group_id}/files?name=map", CONTENT) as response:
        event_id = sender.wait_until_saved(json.load(response)["operation_id"])["event_id"]
    # This rotates the key, so that the file can expire.
    sender.add_members(group_id, [joiner])
    sender.wait_until_saved(sender.send_message(group_id, "use this map", parent=event_id))
    time.sleep(1.5)
    sender.stop()
    joiner.stop()
    clock.advance_hours((29 if is_control else 31) * 24)
    time.sleep(3)
    network.wait_until_ready()

    reader.start()
    require(poll_until(lambda: len(reader.get_texts(group_id)) == 2, 15), "no delivery")
    path, bodies = f"/v1/groups/{group_id}/messages/{event_id}/attachment", []

    def is_settled() -> bool:
        try:
            with reader.open_response("GET", path) as response:
                bodies.append(response.read())
                return response.status == 200 and bodies[-1] == CONTENT
        except HttpError as error:
            return error.status < 500

    if poll_until(is_settled, 25):
        return None
    missed_count = reader.request_json("GET", f"/v1/groups/{group_id}")["missed_count"]
    return (
        "expected: the file, or an error that says that relays have deleted it; got after 25 s: "
        f"202 {bodies[-1].decode()} and missed_count {missed_count}"
    )


if __name__ == "__main__":
    run_script(check_file)
