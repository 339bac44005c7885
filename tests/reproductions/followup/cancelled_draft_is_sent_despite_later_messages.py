"""A restore must not send a cancelled draft if the original has sent a message since, in any group.

The later message is in a group that was created after the backup. `--control` creates that group
before the backup. `--rename` replaces the later message with a rename of the draft's own group.
"""

import sys

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network, restore_device

TRIAL_COUNT = 5
CANCELLED_TEXT = "patient list, written in the wrong group"


def check_restore(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    phone, member, doctor = (
        network.create_device(name).start() for name in ("phone", "member", "doctor")
    )
    group_id = phone.create_group("Water", [member])
    other_group_id = phone.create_group("Medical", [doctor]) if is_control else None
    member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_id, CANCELLED_TEXT)
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.run("cancel", operation_id)
    phone.stop()
    phone.start()
    if "--rename" in sys.argv and not is_control:
        phone.run("group", "rename", group_id, "Water North")
    else:
        other_group_id = other_group_id or phone.create_group("Medical", [doctor])
        phone.wait_until_saved(phone.send_message(other_group_id, "patient list"))
    phone.wait_until_all_saved()
    phone.stop()

    restored = restore_device(phone, backup_directory).start()
    poll_until(lambda: restored.get_operation(operation_id)["state"] in ("saved", "failed"), 10)
    if not poll_until(lambda: CANCELLED_TEXT in member.get_texts(group_id), 2):
        return None
    return (
        f"expected: the member reads []; got: {member.get_texts(group_id)}, "
        f"and the cancelled operation is {restored.get_operation(operation_id)['state']}"
    )


def check_trials(environment: Environment, is_control: bool) -> str | None:
    """Repeat `check_restore`, because the bug depends on a race."""
    violations = (check_restore(environment, is_control) for _ in range(TRIAL_COUNT))
    return next(filter(None, violations), None)


if __name__ == "__main__":
    run_script(check_trials)
