"""A second copy of a draft, sealed by a restored device after a revocation, must not mark the saved
first copy.
"""

import time

from support.client import Environment, wait_until
from support.common import run_script
from support.followup import Network, restore_device

TEXT = "the dam is leaking"


def check_mark(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    phone, member = (network.create_device(name).start() for name in ("phone", "member"))
    laptop = network.create_device("laptop", ["--link"]).start()
    phone_id = phone.get_identity()["device_id"]
    phone.link_device(laptop)
    group_id = member.create_group("Water", [phone])
    phone.wait_until_joined(group_id)
    laptop.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    body = {"text": TEXT, "urgent": True}
    operation_id = phone.start(offline=True).request_json(
        "POST", f"/v1/groups/{group_id}/messages", body
    )["operation_id"]
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.stop()
    # Enough messages for a rotation, so that the first copy is in a later epoch than the backup.
    member.send_batch(group_id, ["earlier"] * 520)
    member.wait_until_all_saved()
    phone.start().wait_until_saved(operation_id)
    wait_until(
        lambda: TEXT in member.get_texts(group_id) and TEXT in laptop.get_texts(group_id),
        "the message is shown",
    )
    phone.process.kill()
    laptop.revoke_device(phone_id)
    laptop.wait_until_all_saved()
    time.sleep(3)

    def get_state() -> tuple[list[bool], int]:
        marks = [
            message["after_removal"]
            for message in member.get_messages(group_id)
            if message["text"] == TEXT
        ]
        return marks, member.request_json("GET", "/v1/urgent")["count"]

    print("after_removal and urgent count before the restore:", get_state())
    restored = restore_device(phone, backup_directory).start(offline=True)
    if is_control:
        restored.run("cancel", operation_id)
    member.import_lines(restored.export_lines())
    time.sleep(3)
    marks, urgent_count = get_state()
    if marks == [False] and urgent_count > 0:
        return None
    return (
        f"expected: after_removal [False] and 1 urgent mark; got: after_removal {marks} and "
        f"{urgent_count} urgent marks"
    )


if __name__ == "__main__":
    run_script(check_mark)
