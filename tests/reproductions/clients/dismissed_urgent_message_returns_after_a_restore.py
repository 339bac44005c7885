"""A16, A17: a read and dismissed message must stay so when a restored sender seals its draft again.

The second copy precedes the first in display order, because the restored device has seen fewer
messages. `--control` omits the restored copy.
"""

import shutil
import time

from support.client import Device, require, wait_until
from support.clients import get_group, run_json_command, run_scenario, wait_for_membership
from support.common import get_texts


def check_marks(environment, is_control):
    cluster = environment.start_cluster()
    sender, reader = (cluster.create_device(name).start() for name in ("Sender", "Reader"))
    group_id = sender.create_group("Water", [reader])
    wait_for_membership(reader, group_id)
    sender.stop()
    run_json_command(sender, "send", "Water", "Evacuate", "--urgent")
    restored_sender = Device(environment, "Restored")
    shutil.copytree(sender.data_directory, restored_sender.data_directory)

    for operation_id in reader.send_batch(group_id, ["Status 1", "Status 2"]):
        reader.wait_until_saved(operation_id)
    sender.start(offline=True)
    sender.import_lines(reader.export_lines())
    sender.stop()
    sender.start()
    wait_until(
        lambda: "Evacuate" in get_texts(reader, group_id), "the reader has the urgent message", 20
    )
    sender.stop()
    run_json_command(reader, "read", "Water", "--mark-read")
    run_json_command(reader, "urgent", "--dismiss")
    group = get_group(reader, group_id)
    require(
        (group["unread_count"], group["urgent_count"]) == (0, 0),
        "the message was not read and dismissed",
    )

    if not is_control:
        restored_sender.start(offline=True)
        reader.import_lines(restored_sender.export_lines())
    time.sleep(2)
    group = get_group(reader, group_id)
    if group["unread_count"] or group["urgent_count"]:
        return (
            "unread_count 0 and urgent_count 0",
            f"unread_count {group['unread_count']} and urgent_count {group['urgent_count']}",
        )
    return None


run_scenario(check_marks)
