"""A user who stays in a group cannot discard the leave that a restore has failed, or its alert.

With --control, the restored change is an addition.
"""

from contextlib import suppress

from support.client import Environment, HttpError
from support.common import run_script
from support.operator import Network


def check_discard(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    ben, amina, carl = (network.create_device(name).start() for name in ("ben", "amina", "carl"))
    group_id = ben.create_group("Water", [])
    path, backup = f"/v1/groups/{group_id}", environment.allocate_path("backup")
    ben.add_members(group_id, [amina], role="admin")
    amina.wait_until_joined(group_id)
    amina.wait_until_saved(amina.send_message(group_id, "first"))
    amina.stop()
    if is_control:
        amina.start(offline=True).add_members(group_id, [carl])
        amina.stop()
    else:
        amina.run("group", "leave", group_id)
    amina.run("backup", backup)
    amina.data_directory = environment.allocate_path("restored")
    amina.run("restore", backup, stdin=amina.recovery_key)
    amina.start()
    with suppress(HttpError):
        amina.wait_until_saved(amina.send_message(group_id, "I stay"))
    for change in amina.request_json("GET", path)["queued_changes"]:
        with suppress(HttpError):
            amina.request_json("DELETE", f"{path}/queued-changes/{change['user_id']}")
    count = amina.request_json("GET", path).get("restored_count")
    if count:
        result = amina.run("status", check=False)
        return f"expected: restored_count 0; got: {count}, with {result.stderr or result.stdout}"
    return None


if __name__ == "__main__":
    run_script(check_discard)
