"""An addition that was cancelled after a data directory was copied must not be sealed by the
copy.
"""

import shutil
import time

from support.client import Environment, require
from support.common import get_group, poll_until, run_script
from support.followup import CommandLineDevice, Network, restore_device

SECRET = "sent after the addition was cancelled"


def check_addition(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    phone, member, outsider = (
        network.create_device(name).start() for name in ("phone", "member", "outsider")
    )
    group_id = phone.create_group("Water", [member])
    member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    phone.start(offline=True).send_message(group_id, "draft")
    phone.add_members(group_id, [outsider])
    require(get_group(phone, group_id)["queued_changes"], "the addition is not queued")
    phone.stop()
    if is_control:
        backup_directory = environment.allocate_path("backup")
        phone.run("backup", backup_directory)
        copy = restore_device(phone, backup_directory)
    else:
        copy = CommandLineDevice(environment, "copy", phone.binary)
        shutil.copytree(phone.data_directory, copy.data_directory)
    phone.run("group", "remove", group_id, outsider.get_user_id())
    phone.start().wait_until_all_saved()
    phone.process.kill()

    copy.start()
    time.sleep(5)
    member.wait_until_saved(member.send_message(group_id, SECRET))
    if not poll_until(
        lambda: group_id in outsider.get_group_names() and SECRET in outsider.get_texts(group_id), 5
    ):
        return None
    return (
        "expected: the outsider is not added; got: it is a member and reads "
        f"{outsider.get_texts(group_id)}"
    )


if __name__ == "__main__":
    run_script(check_addition)
