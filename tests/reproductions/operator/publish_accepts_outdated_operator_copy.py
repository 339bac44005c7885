"""`publish` must report an outdated copy of the operator's files, whatever version that copy has
reached.
"""

import shutil
import time

from support.client import Environment, require
from support.common import RelayClock, run_script
from support.operator import Network

MESSAGE_COUNT = 1200


def check_outdated_copy(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start()
    network.run("set-retention", "--days", 30)
    network.run("publish")
    for name in ("lost-phone", "lost-laptop"):
        network.issue_credential(name)
    outdated_copy = environment.allocate_path("outdated")
    shutil.copytree(network.directory, outdated_copy)
    network.run("set-retention", "--unlimited")
    network.run("publish")

    sender, reader = (
        network.create_device("sender").start(),
        network.create_device("reader").start(),
    )
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()
    sender.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    sender.wait_until_all_saved()
    sender.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()

    # One revocation reaches the relays' version, and is reported. Two exceed it.
    network.directory = outdated_copy
    for name in ("lost-phone",) if is_control else ("lost-phone", "lost-laptop"):
        network.run("revoke-credential", name, check=False)
    result = network.run("publish", check=False)
    time.sleep(3)
    reader.start()
    time.sleep(5)
    message_count = len(reader.get_messages(group_id))
    require(message_count > 0, "the reader has no messages")
    if message_count == MESSAGE_COUNT:
        return None
    return (
        f"expected: publish reports the outdated copy, and all {MESSAGE_COUNT} messages "
        "remain; got: exit code "
        f"{result.returncode}, retention is 30 days again, and the reader gets "
        f"{message_count} messages"
    )


if __name__ == "__main__":
    run_script(check_outdated_copy)
