"""`devices reset` on a copy of a data directory must fail, or exclude the stolen original."""

import shutil
import time

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import CommandLineDevice, Network, restore_device

SECRET = "sent after the reset"


def check_reset(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, phone = (network.create_device(name).start() for name in ("admin", "phone"))
    group_id = admin.create_group("Water", [phone])
    phone.wait_until_joined(group_id)
    phone.stop()
    if is_control:
        backup_directory = environment.allocate_path("backup")
        phone.run("backup", backup_directory)
        copy = restore_device(phone, backup_directory)
    else:
        copy = CommandLineDevice(environment, "copy", phone.binary)
        shutil.copytree(phone.data_directory, copy.data_directory)

    # The phone is stolen and stays switched off. Its owner starts the copy and resets the devices.
    result = copy.start().run("devices", "reset", stdin=phone.recovery_key + "\n", check=False)
    print(f"devices reset: exit code {result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode != 0:
        return None
    copy.wait_until_all_saved()
    time.sleep(3)
    print(copy.run("devices", "list").stdout)
    admin.wait_until_saved(admin.send_message(group_id, SECRET))
    phone.start()
    if not poll_until(lambda: SECRET in phone.get_texts(group_id), 10):
        return None
    return (
        "expected: the reset is refused or excludes the stolen phone; got: exit code 0, and "
        f"the phone reads {SECRET!r}"
    )


if __name__ == "__main__":
    run_script(check_reset)
