"""A leave must not overtake an earlier draft, also after the data directory has been moved.

A moved store seals no draft by itself. If it refuses the leave, the user sends the draft again.
The move is a copy and a deletion, as between file systems. `--control` leaves it out.
"""

import shutil

from support.client import Environment, require
from support.common import poll_until, run_script
from support.followup import Network

DRAFT_TEXT = "handover: the pump key is at the school"


def check_leave(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, phone = (network.create_device(name).start() for name in ("admin", "phone"))
    group_id = admin.create_group("Water", [phone])
    phone.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_id, DRAFT_TEXT)
    phone.stop()
    if not is_control:
        new_directory = shutil.copytree(phone.data_directory, environment.allocate_path("moved"))
        shutil.rmtree(phone.data_directory)
        phone.data_directory = new_directory
    state = phone.start(offline=True).get_operation(operation_id)["state"]
    require(state == "queued", f"the draft is {state} before the leave")
    if "from a backup" in phone.run("group", "leave", group_id, check=False).stderr:
        text = phone.get_operation(operation_id)["text"]
        phone.run("cancel", operation_id)
        operation_id = phone.send_message(group_id, text)
        phone.run("group", "leave", group_id)
    phone.stop()
    phone.start()
    if poll_until(lambda: DRAFT_TEXT in admin.get_texts(group_id), 10):
        return None
    operation = phone.get_operation(operation_id)
    return f"expected: the draft is delivered; got: {operation['state']}, {operation['error']}"


if __name__ == "__main__":
    run_script(check_leave)
