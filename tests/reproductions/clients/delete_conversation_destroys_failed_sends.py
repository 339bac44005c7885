"""S18, C6: deleting a conversation must not delete the user's unsaved message and file.

`--control` runs `storage delete-files` instead.
"""

import os

from support.client import require, wait_until
from support.clients import run_command, run_json_command, run_scenario, wait_for_membership


def check_failed_send(environment, is_control):
    cluster = environment.start_cluster()
    admin, member = (cluster.create_device(name).start() for name in ("Admin", "Member"))
    group_id = admin.create_group("Water", [member])
    wait_for_membership(member, group_id)
    member.stop()
    report_path, recovered_path = (
        environment.root / "report.bin",
        environment.root / "recovered.bin",
    )
    report_path.write_bytes(b"report" + os.urandom(100_000))
    operation_id = run_json_command(
        member, "send", "Water", "Casualty list", "--file", str(report_path)
    )["operation_id"]
    run_json_command(admin, "group", "remove", "Water", "Member")
    member.start()
    wait_until(
        lambda: member.get_operation(operation_id)["state"] == "failed", "the send has failed", 20
    )

    deletion = run_command(
        member, "storage", "delete-files" if is_control else "delete-conversation", "Water"
    )
    require(
        deletion.returncode in (0, 4, 5),
        f"the deletion exited with {deletion.returncode}: {deletion.stderr}",
    )
    recovery = run_command(member, "recover-file", operation_id, str(recovered_path))
    if recovery.returncode == 0 and recovered_path.read_bytes() == report_path.read_bytes():
        return None
    return (
        "a refusal, or a failed send that keeps its text and file",
        (
            f"the deletion exited with {deletion.returncode}, then `recover-file` printed "
            f"{recovery.stderr.strip()!r}"
        ),
    )


run_scenario(check_failed_send)
