"""A connected device must report a file that has expired after the rest of its epoch.

With --control, the reader restarts before it opens the file.
"""

import json
import time

from support import (
    Environment,
    HttpError,
    Network,
    RelayClock,
    poll_until,
    run_script,
    wait_until,
)


def check_file(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start()
    sender, reader, joiner = (
        network.create_device(name).start() for name in ("sender", "reader", "joiner")
    )
    group_id = reader.create_group("Water", [sender])
    reader.wait_until_saved(reader.send_message(group_id, "first", urgent=True))

    def advance_days(day_count: int) -> None:
        clock.advance_hours(day_count * 24)
        time.sleep(3)
        network.wait_until_ready()

    def count_expired() -> list[float]:
        return [relay.get_metrics()["expired_events_total"] for relay in network.relays]

    def expire_events(day_count: int) -> None:
        previous_count = max(count_expired())
        network.run("set-retention", "--days", day_count)
        network.run("publish")
        if not poll_until(lambda: min(count_expired()) > previous_count, 30):
            # On a slow machine, the sweep has preceded the directory.
            clock.advance_hours(1)
        wait_until(lambda: min(count_expired()) > previous_count, "further events have expired", 60)
        time.sleep(3)
        network.wait_until_ready()

    sender.wait_until_joined(group_id)
    wait_until(lambda: sender.get_texts(group_id), "the sender has the key")
    sender.stop()
    # This rotates the key, so that the epoch can expire.
    reader.add_members(group_id, [joiner])
    reader.wait_until_saved(reader.send_message(group_id, "last"))
    sender.start(offline=True)
    content = bytes(100_000)
    with sender.open_response("POST", f"/v1/groups/{group_id}/files?name=map", content) as response:
        operation_id = json.load(response)["operation_id"]
    sender.run("export", environment.allocate_path("export"))
    sender.stop()
    advance_days(20)
    event_id = sender.start().wait_until_saved(operation_id)["event_id"]
    wait_until(lambda: len(reader.get_texts(group_id)) == 3, "the reader has all messages")
    sender.stop()
    advance_days(31)
    expire_events(40)
    # A jump of the clock changes connections, so the next hourly sweep follows it by some seconds.
    clock.offset_s += 3580
    advance_days(0)
    reader.stop()
    reader.start()
    time.sleep(3)
    expire_events(30)
    if is_control:
        reader.stop()
        reader.start()

    def is_settled() -> bool:
        path = f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        try:
            with reader.open_response("GET", path) as response:
                return response.status == 200
        except HttpError as error:
            return error.status < 500

    if poll_until(is_settled, 25):
        return None
    return "expected an error that says that relays have deleted the file; got 202 for 25 s"


if __name__ == "__main__":
    run_script(check_file)
