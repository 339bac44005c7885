"""A draft of a copied store must end saved or failed, also after removals from other groups.

`--control` leaves the removals out.
"""

import shutil

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network

TRIAL_COUNT, OTHER_GROUP_COUNT, TIMEOUT_S = 5, 8, 45


def check_draft(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, phone = (network.create_device(name).start() for name in ("admin", "phone"))
    group_ids = [admin.create_group("Water", [phone]) for _ in range(1 + OTHER_GROUP_COUNT)]
    for group_id in group_ids:
        phone.wait_until_joined(group_id)
    user_id = phone.get_user_id()
    phone.wait_until_all_saved()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_ids[0], "evacuate", urgent=True)
    phone.stop()
    for group_id in [] if is_control else group_ids[1:]:
        admin.remove_member(group_id, user_id)
    admin.wait_until_all_saved()
    phone.data_directory = shutil.copytree(phone.data_directory, environment.allocate_path("moved"))
    phone.start()

    def is_decided() -> bool:
        return phone.get_operation(operation_id)["state"] != "queued"

    if poll_until(is_decided, TIMEOUT_S):
        return None
    error = phone.get_operation(operation_id)["error"]
    is_caught_up = phone.request_json("GET", "/v1/connectivity")["is_caught_up"]
    phone.send_message(group_ids[0], "later")
    return (
        f"expected: saved or failed; got: queued after {TIMEOUT_S} s with {is_caught_up=} and "
        f"{error=}; a later send in its group releases it: {poll_until(is_decided, 3)}"
    )


def check_trials(environment: Environment, is_control: bool) -> str | None:
    """Repeat `check_draft`, because the bug depends on a race."""
    violations = (check_draft(environment, is_control) for _ in range(TRIAL_COUNT))
    return next(filter(None, violations), None)


if __name__ == "__main__":
    run_script(check_trials)
