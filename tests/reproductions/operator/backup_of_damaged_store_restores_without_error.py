"""A store with a zeroed 4 KiB block must not pass through both `backup` and `restore` without an
error.
"""

from support.client import Environment, HttpError, require
from support.common import run_script
from support.operator import Network, UpgradableDevice

MESSAGE_COUNT = 3000
PAGE_SIZE = 4096
TABLE_LEAF_TYPE = 13


def check_backup(environment: Environment, is_control: bool) -> str | None:
    device = Network(environment).create_device("phone").start(offline=True)
    group_id = device.create_group("Water", [])
    device.send_batch(group_id, [f"message {index} " + "x" * 200 for index in range(MESSAGE_COUNT)])
    device.export_lines()
    event_id = bytes.fromhex(device.get_messages(group_id)[MESSAGE_COUNT // 2]["event_id"])
    device.stop()

    database_path = device.data_directory / "device.db"
    content = bytearray(database_path.read_bytes())
    offsets = [
        offset
        for offset in range(PAGE_SIZE, len(content), PAGE_SIZE)
        if content[offset] == TABLE_LEAF_TYPE
        and event_id in content[offset : offset + PAGE_SIZE]
        and 0 < int.from_bytes(content[offset + 3 : offset + 5], "big") < 12
    ]
    require(offsets, "found no page with the message's envelope")
    if not is_control:
        for offset in offsets[-1:]:
            content[offset : offset + PAGE_SIZE] = bytes(PAGE_SIZE)
        database_path.write_bytes(content)

    backup_path, restored = (
        environment.allocate_path("backup"),
        UpgradableDevice(environment, "restored", device.binary),
    )
    if device.run("backup", backup_path, check=False).returncode != 0:
        return None
    if (
        restored.run(
            "restore", backup_path, stdin=device.recovery_key + "\n", check=False
        ).returncode
        != 0
    ):
        return None
    try:
        outcome = len(restored.start(offline=True).get_messages(group_id))
    except HttpError as error:
        outcome = f"status {error.status} {error.body.decode()}"
    if outcome == MESSAGE_COUNT:
        return None
    return (
        f"expected: backup or restore fails, or the copy has {MESSAGE_COUNT} messages; got: "
        f"both exit with 0, then {outcome}"
    )


if __name__ == "__main__":
    run_script(check_backup)
