"""A device must report the messages that retention deleted, also after the relays' disks were
replaced.
"""

import shutil
import sys
import time

from support.client import Environment
from support.common import poll_until, run_script
from support.operator import expire_messages

MESSAGE_COUNT = 1200


def check_missed_count(environment: Environment, is_control: bool) -> str | None:
    network, _, reader, group_id = expire_messages(environment, MESSAGE_COUNT)
    if "--unlimited" in sys.argv:
        network.run("set-retention", "--unlimited")
        network.run("publish")
    else:
        # The control restarts the relays with their disks.
        for relay in network.relays:
            relay.stop()
            if not is_control:
                shutil.rmtree(relay.data_directory)
            relay.start()
            network.wait_until_ready()
            time.sleep(2)

    def get_counts() -> tuple[int, int]:
        return len(reader.get_messages(group_id)), reader.request_json(
            "GET", f"/v1/groups/{group_id}"
        )["missed_count"]

    reader.start()
    if poll_until(lambda: sum(get_counts()) == MESSAGE_COUNT, 20):
        return None
    message_count, missed_count = get_counts()
    return (
        f"expected: missed_count {MESSAGE_COUNT - message_count} beside {message_count} "
        f"messages; got: {missed_count}"
    )


if __name__ == "__main__":
    run_script(check_missed_count)
