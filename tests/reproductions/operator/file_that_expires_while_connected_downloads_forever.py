"""A connected device must report a file that has expired after the rest of its epoch.

With --control, the reader restarts before it opens the file.
"""

import json
import time

from support.client import Environment, HttpError, require, wait_until
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

SWEEP_DELAY_S = 25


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

    def publish_retention(day_count: int) -> None:
        """Return when every relay has confirmed the directory."""
        network.run("set-retention", "--days", day_count)
        network.run("publish")

    def wait_for_expiry(previous_count: float) -> float:
        """Return the time at which every relay has expired over `previous_count` events."""
        wait_until(lambda: min(count_expired()) > previous_count, "further events have expired", 60)
        expiry_time = time.monotonic()
        time.sleep(3)
        network.wait_until_ready()
        return expiry_time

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
    publish_retention(40)
    sweep_time = wait_for_expiry(0)
    expired_count = max(count_expired())
    publish_retention(30)
    # A jump of the clock closes connections, so the next hourly sweep must follow the reconnection.
    clock.offset_s += 3600 - SWEEP_DELAY_S - int(time.monotonic() - sweep_time)
    advance_days(0)
    reader.stop()
    reader.start()
    require(max(count_expired()) == expired_count, "the sweep has preceded the reader's start")
    wait_for_expiry(expired_count)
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
