"""After an upgrade, an outdated operator copy undoes a change of the retention period."""

import shutil
import time

from support.client import Environment
from support.common import RelayClock, get_binary, poll_until, run_script
from support.operator import Network

MESSAGE_COUNT = 1200


def upgrade_relays(network: Network) -> None:
    for relay in network.relays:
        relay.stop()
    network.binary = get_binary()
    network.start()


def check_retention(environment: Environment, is_control: bool) -> str | None:
    clock = RelayClock(environment)
    network = Network(environment, binary=get_binary("HOSKA_V3_BINARY"))
    network.command_prefix = clock.command_prefix
    network.start()
    if is_control:
        upgrade_relays(network)
    for name in ("lost", "stolen"):
        network.issue_credential(name)
    network.run("set-retention", "--days", 30)
    network.run("publish")
    outdated_copy = shutil.copytree(network.directory, environment.allocate_path("backup"))
    network.run("set-retention", "--unlimited")
    network.run("publish")
    if not is_control:
        upgrade_relays(network)

    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()
    sender.send_batch(group_id, [f"message {index}" for index in range(MESSAGE_COUNT)])
    sender.wait_until_all_saved()
    time.sleep(1.5)
    sender.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()

    network.directory = outdated_copy
    for name in ("lost", "stolen"):
        network.run("revoke-credential", name)
    exit_code = network.run("publish", check=False).returncode
    time.sleep(4)
    reader.start()
    poll_until(lambda: len(reader.get_texts(group_id)) == MESSAGE_COUNT, 15)
    message_count = len(reader.get_texts(group_id))
    if exit_code != 0 and message_count == MESSAGE_COUNT:
        return None
    return (
        f"expected publish to refuse the outdated copy and {MESSAGE_COUNT} saved messages, "
        f"got exit code {exit_code} and {message_count} messages"
    )


run_script(check_retention)
