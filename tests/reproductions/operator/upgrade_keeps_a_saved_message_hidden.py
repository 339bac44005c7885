"""After an upgrade, a saved message that an earlier release has hidden as a copy must be listed."""

import time

from support.client import Environment, wait_until
from support.common import get_binary, poll_until, run_script
from support.operator import Network, UpgradableDevice

CANCELLED_TEXT, SAVED_TEXT, BACKLOG_TEXT = "water level 2.1 m", "water level 4.1 m", "level?"


def check_history(environment: Environment, is_control: bool) -> str | None:
    old_binary = environment.binary if is_control else get_binary("HOSKA_V2_BINARY")
    network = Network(environment, binary=old_binary).start()
    phone, member, late_member = (
        network.create_device(name).start() for name in ("phone", "member", "late-member")
    )
    group_id = phone.create_group("Water", [member, late_member])
    member.wait_until_joined(group_id)
    late_member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    late_member.stop()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(
        group_id, CANCELLED_TEXT, idempotency_key="report-7"
    )
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.run("cancel", operation_id)
    phone.stop()
    member.send_batch(group_id, [BACKLOG_TEXT] * 3)
    member.wait_until_all_saved()
    phone.start()
    wait_until(lambda: len(phone.get_texts(group_id)) == 3, "the phone has caught up", 20)
    phone.wait_until_saved(phone.send_message(group_id, SAVED_TEXT, idempotency_key="report-7"))
    wait_until(lambda: SAVED_TEXT in member.get_texts(group_id), "the member has the message")
    phone.process.kill()
    restored = UpgradableDevice(environment, "restored", old_binary)
    restored.run("restore", backup_directory, stdin=phone.recovery_key + "\n")
    restored.run("export", environment.allocate_path("export"))
    restored.start().wait_until_all_saved()
    time.sleep(3)

    for process in (restored, member, *network.relays):
        process.stop()
    network.binary = member.binary = late_member.binary = environment.binary
    network.start()
    member.start()
    late_member.start()

    def list_reports(device) -> list[str]:
        return [text for text in device.get_texts(group_id) if text != BACKLOG_TEXT]

    wait_until(lambda: SAVED_TEXT in list_reports(late_member), "the late member has it", 20)
    if poll_until(lambda: list_reports(member) == list_reports(late_member), 10):
        return None
    return (
        f"expected: both upgraded members list {list_reports(late_member)}; "
        f"got on the one that had the events before its upgrade: {list_reports(member)}"
    )


if __name__ == "__main__":
    run_script(check_history)
