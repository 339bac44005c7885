"""A message that ends unmarked must reach a feed reader, also after a marked copy."""

import json
import time

from support.client import Environment, require, wait_until
from support.common import run_script
from support.followup import Network, restore_device

TEXT = "the dam is leaking"


def check_feed(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    phone, admin, reader = (
        network.create_device(name).start() for name in ("phone", "admin", "reader")
    )
    group_id = admin.create_group("Water", [phone, reader])
    phone.wait_until_joined(group_id)
    reader.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    reader.stop()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_id, TEXT)
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.stop()
    # Enough messages for a rotation, so that the first copy is in a later epoch than the backup.
    admin.send_batch(group_id, ["earlier"] * 520)
    admin.wait_until_all_saved()
    first_id = phone.start().wait_until_saved(operation_id)["event_id"]
    wait_until(lambda: TEXT in admin.get_texts(group_id), "the message is shown")
    phone_user_id = phone.get_user_id()
    phone.process.kill()
    admin.remove_member(group_id, phone_user_id)
    admin.wait_until_all_saved()
    time.sleep(2)
    if not is_control:
        restored = restore_device(phone, backup_directory).start(offline=True)
        admin.import_lines(restored.export_lines())
        wait_until(lambda: admin.get_status()["unsaved_imports"] == 0, "the copy is saved", 20)

    # Events arrive in any order: here, the saved copy is the last one.
    lines = [line for line in admin.export_lines() if json.loads(line)["id"] != first_id]
    reader.start(offline=True).import_lines(lines)
    wait_until(lambda: reader.get_status()["pending"] == 0, "the import is applied")
    reader.stop()
    reader.start()
    wait_until(lambda: len(reader.get_texts(group_id)) == 521, "the reader has caught up", 20)
    time.sleep(4)
    marks = [it["after_removal"] for it in reader.get_messages(group_id) if it["text"] == TEXT]
    require(marks == [False], f"the list has after_removal {marks}")
    entries = reader.request_json("GET", "/v1/feed?messages=true&limit=10000")["entries"]
    copies = [
        (entry["change"], entry.get("is_duplicate"), entry.get("message", {}).get("after_removal"))
        for entry in entries
        if entry.get("is_duplicate") or (entry.get("message") or {}).get("text") == TEXT
    ]
    if any(is_marked is False for _, _, is_marked in copies):
        return None
    return (
        "expected: a feed entry with the unmarked message that the list has; "
        f"got (change, is_duplicate, after_removal): {copies}"
    )


if __name__ == "__main__":
    run_script(check_feed)
