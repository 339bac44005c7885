"""A restored device must deliver the queued files whose upload the original device had only
begun.
"""

import os
import time

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.operator import Network, UpgradableDevice

FILE_COUNT = 8
FILE_SIZE = 3 << 20


def download_file(device: UpgradableDevice, group_id: str, event_id: str) -> tuple[int, bytes]:
    with device.open_response(
        "GET", f"/v1/groups/{group_id}/messages/{event_id}/attachment"
    ) as response:
        return response.status, response.read()


def check_restored_files(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment)
    # A slow upload keeps the original device from finishing before the kill.
    for relay in network.relays:
        configuration = relay.config_file.read_text()
        relay.config_file.write_text(
            configuration.replace("per_second = 16777216", "per_second = 2000000")
        )
    network.start()
    sender, recipient = (
        network.create_device("sender").start(),
        network.create_device("recipient").start(),
    )
    group_id = sender.create_group("Water", [recipient])
    recipient.wait_until_joined(group_id)
    sender.wait_until_all_saved()

    # The files are queued without a connection, and the backup has those drafts.
    sender.stop()
    sender.start(offline=True)
    contents = {f"map {index}": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)}
    for text, content in contents.items():
        file_path = environment.allocate_path("map.bin")
        file_path.write_bytes(content)
        sender.run("send", "Water", text, "--file", file_path)
    operations = sender.request_json("GET", f"/v1/groups/{group_id}/operations")["operations"]
    require(
        [operation["state"] for operation in operations] == ["queued"] * FILE_COUNT,
        "the sends are not queued",
    )
    backup_path = environment.allocate_path("backup")
    sender.run("backup", backup_path)
    sender.stop()

    # The original connects and is lost during the upload. In the control it is lost after the
    # upload.
    sender.start()
    wait_until(
        lambda: len(recipient.get_messages(group_id)) == FILE_COUNT,
        "the recipient shows the messages",
        60,
        0.005,
    )
    if is_control:
        sender.wait_until_all_saved(60)
    sender.process.kill()

    restored = UpgradableDevice(environment, "restored", environment.binary)
    restored.run("restore", backup_path, stdin=sender.recovery_key + "\n")
    restored.start()
    for operation in operations:
        restored.wait_until_saved(operation["operation_id"], 60)
    time.sleep(2)

    def list_missing_files() -> list[str]:
        downloads = [
            (it["text"], download_file(recipient, group_id, it["event_id"]))
            for it in recipient.get_messages(group_id)
        ]
        return [
            text for text, content in contents.items() if (text, (200, content)) not in downloads
        ]

    if poll_until(lambda: not list_missing_files(), 30):
        return None
    missing_texts = list_missing_files()
    event_id = next(
        it["event_id"] for it in recipient.get_messages(group_id) if it["text"] == missing_texts[-1]
    )
    results = [download_file(device, group_id, event_id) for device in (recipient, restored)]
    return (
        f"expected: the recipient downloads all {FILE_COUNT} saved files; got: "
        f"{len(missing_texts)} are missing 30 s after `saved`; "
        f"for the last, the recipient has {results[0][0]} {results[0][1][:60]!r} and the "
        f"restored sender {results[1][0]} {results[1][1][:60]!r}"
    )


if __name__ == "__main__":
    run_script(check_restored_files)
