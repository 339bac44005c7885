"""`unsaved_imports` must reach 0 although the device has deleted a file that has since expired."""

import json
import time

from support.client import Environment, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network

CONTENT = bytes(range(256)) * 400


def check_imports(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    admin, sender, joiner = (
        network.create_device(name).start() for name in ("admin", "sender", "joiner")
    )
    group_id = admin.create_group("Water", [sender])
    sender.wait_until_joined(group_id)
    sender.stop()
    with admin.open_response("POST", f"/v1/groups/{group_id}/files?name=map", CONTENT) as response:
        admin.wait_until_saved(json.load(response)["operation_id"])
    # This rotates the key, so that the file can expire.
    admin.add_members(group_id, [joiner])
    admin.wait_until_all_saved()
    if not is_control:
        admin.run("storage", "delete-files", "Water")
    time.sleep(1.5)
    admin.stop()
    joiner.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()

    sender.start(offline=True).send_message(group_id, "from the dead zone")
    admin.start().import_lines(sender.export_lines())
    require("from the dead zone" in admin.get_texts(group_id), "the import is not applied")
    if poll_until(lambda: admin.get_status()["unsaved_imports"] == 0, 40):
        return None
    exit_code = admin.run("storage", "delete-files", "Water", check=False).returncode
    return (
        f"expected: unsaved_imports 0; got after 40 s: {admin.get_status()['unsaved_imports']}, "
        f"and delete-files exits with {exit_code}"
    )


if __name__ == "__main__":
    run_script(check_imports)
