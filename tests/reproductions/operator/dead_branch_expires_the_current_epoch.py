"""The key events of a removed member's offline device must not make the current epoch expire."""

import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 20


def check_current_epoch(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    creator, target, reader, stranger = (
        network.create_device(name).start() for name in ("creator", "target", "reader", "stranger")
    )
    group_id = creator.create_group("Water", [reader])
    creator.add_members(group_id, [target], role="admin")
    target.wait_until_joined(group_id)
    reader.wait_until_joined(group_id)
    target_id, stranger_id = target.get_user_id(), stranger.get_user_id()
    target.stop()
    creator.remove_member(group_id, target_id)
    creator.wait_until_all_saved()
    time.sleep(2)

    # Unaware of its removal, the offline admin makes changes, each of which rotates the key.
    target.start(offline=True)
    for _ in range(0 if is_control else 3):
        target.add_members(group_id, [stranger])
        target.remove_member(group_id, stranger_id)
    target.stop()
    target.start().wait_until_all_saved()
    time.sleep(6)
    for device in (target, stranger, reader):
        device.stop()

    creator.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    creator.wait_until_all_saved()
    last_entry = creator.get_feed()[-1]
    require(last_entry["kind"] == "message", f"the last feed entry is {last_entry}")
    time.sleep(1.5)
    creator.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()

    reader.start()
    if poll_until(lambda: len(reader.get_texts(group_id)) == MESSAGE_COUNT, 12):
        return None
    received_count = len(reader.get_texts(group_id))
    event_id = reader.wait_until_saved(reader.send_message(group_id, "hello"))["event_id"]
    entry = next(entry for entry in reader.get_feed() if entry["event_id"] == event_id)
    require(entry["dependencies"] == last_entry["dependencies"], "the key is no longer current")
    return (
        f"expected: all {MESSAGE_COUNT} saved messages under the group's current key; "
        f"got: {received_count}, although a new message is sealed under the same key"
    )


if __name__ == "__main__":
    run_script(check_current_epoch)
