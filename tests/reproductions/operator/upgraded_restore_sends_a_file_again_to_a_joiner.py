"""A restored file draft that an earlier release has sent must not reach a later member."""

import json
import os

from support.client import Environment, require, wait_until
from support.common import get_binary, poll_until, run_script
from support.operator import Network, UpgradableDevice

PASSPHRASE = "correct horse battery staple\n"


def check_restore(environment: Environment, is_control: bool) -> str | None:
    old_binary = environment.binary if is_control else get_binary("HOSKA_V2_BINARY")
    network = Network(environment, binary=old_binary).start()
    phone, member, joiner = (
        network.create_device(name).start() for name in ("phone", "member", "joiner")
    )
    group_id = phone.create_group("Water", [member])
    member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    phone.start(offline=True)
    content = os.urandom(100_000)
    path = f"/v1/groups/{group_id}/files?name=patients.csv&text=confidential"
    with phone.open_response("POST", path, content) as response:
        operation_id = json.loads(response.read())["operation_id"]
    phone.stop()
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", "--passphrase", backup_directory, stdin=PASSPHRASE)
    phone.start().wait_until_saved(operation_id)
    phone.add_members(group_id, [joiner])
    phone.wait_until_saved(phone.send_message(group_id, "welcome"))
    wait_until(lambda: group_id in joiner.get_group_names(), "the joiner has joined")
    wait_until(lambda: joiner.get_texts(group_id) == ["welcome"], "the joiner has one message")
    phone.wait_until_all_saved()

    for process in (phone, member, joiner, *network.relays):
        process.stop()
    network.binary = member.binary = joiner.binary = environment.binary
    network.start()
    member.start()
    joiner.start()
    restored = UpgradableDevice(environment, "restored", environment.binary)
    restored.run("restore", backup_directory, stdin=PASSPHRASE)
    restored.start()
    require(poll_until(lambda: "welcome" in restored.get_texts(group_id), 20), "no catch-up")
    if not poll_until(lambda: "confidential" in joiner.get_texts(group_id), 10):
        return None
    event_id = joiner.get_messages(group_id)[-1]["event_id"]

    def has_file() -> bool:
        path = f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        with joiner.open_response("GET", path) as response:
            return response.read() == content

    return (
        f"expected: the joiner reads ['welcome']; got: {joiner.get_texts(group_id)}, "
        f"and it downloads the file: {poll_until(has_file, 10)}"
    )


if __name__ == "__main__":
    run_script(check_restore)
