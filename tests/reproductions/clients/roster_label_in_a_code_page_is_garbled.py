"""A roster in Windows-1252 must show the same labels as one in UTF-8, or name the cause.

With --control, the roster is in UTF-8.
"""

from support.client import Environment, require
from support.clients import Violation, get_contact, run_command, run_scenario


def check_label(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    admin, member = (cluster.create_device(name) for name in ("Admin", "Member"))
    path = environment.allocate_path("roster")
    path.write_text(
        f"Name,Contact\nJosé,{get_contact(member)}\n", "utf-8" if is_control else "cp1252"
    )
    result = run_command(admin, "group", "create", "Water", "--roster", str(path))
    require(result.returncode == 0, f"hoska group create failed: {result.stderr}")
    return (
        None
        if "José" in result.stderr or "UTF-8" in result.stderr
        else ("the label José", ascii(result.stderr))
    )


run_scenario(check_label)
