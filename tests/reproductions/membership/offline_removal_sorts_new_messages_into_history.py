#!/usr/bin/env python3
"""After an offline removal of the member who rotated last, new messages sort before thousands of
older ones.

With --control, the admin connects before the removal.
"""

import json
import subprocess

from support.client import Cluster
from support.common import IS_CONTROL
from support.membership import remove_key_author, run_scenario, send_saved, wait_for_text


def run_removal(cluster: Cluster) -> tuple[object, object]:
    group_id, creator, member = remove_key_author(cluster, is_offline=not IS_CONTROL)
    send_saved(member, group_id, "new")
    wait_for_text([creator], group_id, "new")

    texts = [message["text"] for message in creator.get_messages(group_id)]
    command = [
        cluster.environment.binary,
        "read",
        group_id,
        "--json",
        "--data-dir",
        str(creator.data_directory),
    ]
    lines = subprocess.run(command, capture_output=True, check=True, timeout=20).stdout.splitlines()
    actual = {
        "is_printed_by_read": any(json.loads(line)["text"] == "new" for line in lines),
        "older_messages_after_it": len(texts) - 1 - texts.index("new"),
    }
    return {"is_printed_by_read": True, "older_messages_after_it": 0}, actual


run_scenario(run_removal)
