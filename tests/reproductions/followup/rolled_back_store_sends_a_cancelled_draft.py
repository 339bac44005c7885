"""A store that is rolled back in place must not send a draft that it has cancelled since.

The files keep their inodes, as in a snapshot of a file system. `--control` omits the rollback.
"""

import time

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network

CANCELLED_TEXT, KEPT_TEXT = "patient list, written in the wrong group", "pump is repaired"


def check_rollback(
    environment: Environment, is_control: bool, is_offline: bool = False
) -> str | None:
    network = Network(environment).start()
    phone, member = (network.create_device(name).start() for name in ("phone", "member"))
    group_id = phone.create_group("Water", [member])
    member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_id, CANCELLED_TEXT)
    phone.stop()
    snapshot = {path: path.read_bytes() for path in phone.data_directory.iterdir()}
    paths_by_inode = {path.stat().st_ino: path for path in snapshot}
    phone.run("cancel", operation_id)
    phone.start(offline=is_offline)
    time.sleep(3)
    phone.stop()
    if not is_control:
        for path in set(phone.data_directory.iterdir()) - set(snapshot):
            if earlier_path := paths_by_inode.get(path.stat().st_ino):
                path.rename(earlier_path)
            else:
                path.unlink()
        for path, content in snapshot.items():
            path.write_bytes(content)

    phone.start().send_message(group_id, KEPT_TEXT)
    poll_until(lambda: KEPT_TEXT in member.get_texts(group_id), 10)
    texts = member.get_texts(group_id)
    return None if texts == [KEPT_TEXT] else f"expected: {[KEPT_TEXT]}; got: {texts}"


if __name__ == "__main__":
    run_script(check_rollback)
