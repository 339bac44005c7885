"""S18, M12: only a group that the user has left can be deleted.

`--control` attempts the deletion as the admin, who is a member.
"""

from support.client import require
from support.clients import drop_user, run_command, run_scenario, wait_for_membership


def check_deletion(environment, is_control):
    cluster = environment.start_cluster()
    admin, granter, dropped_user = (
        cluster.create_device(name).start() for name in ("Admin", "Granter", "Dropped")
    )
    group_id = admin.create_group("Water", [granter])
    wait_for_membership(granter, group_id)
    drop_user(admin, granter, dropped_user, group_id)

    device = admin if is_control else dropped_user
    device.send_message(group_id, "We need water")
    usage = run_command(device, "storage", "show").stdout.splitlines()[-1]
    result = run_command(device, "storage", "delete-conversation", "Water", "--force")
    require(
        result.returncode in (0, 4, 5),
        f"the deletion exited with {result.returncode}: {result.stderr}",
    )
    if result.returncode != 0:
        return None
    warning = run_command(device, "status").stderr
    return (
        "a refusal",
        f"exit code 0 after `storage show` printed {usage!r}; `status` now warns {warning!r}",
    )


run_scenario(check_deletion)
