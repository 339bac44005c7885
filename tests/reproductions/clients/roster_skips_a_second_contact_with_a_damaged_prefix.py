"""A roster cell with two contacts adds only one person if the other's prefix is cut short.
`--control` leaves the prefix intact.
"""

from support.client import Environment
from support.clients import Violation, get_contact, run_command, run_scenario


def run_test(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao, carlos = (cluster.create_device(name) for name in ("Amina", "Bao", "Carlos"))
    second_contact = get_contact(carlos)[0 if is_control else 1 :]
    path = environment.root / "roster.csv"
    path.write_text(f'Team,Contact\nNorth,"{get_contact(bao)} {second_contact}"\n')
    result = run_command(amina, "group", "create", "Water", "--roster", str(path))
    if result.returncode == 2 or "Carlos" in result.stderr:
        return None
    return "an error that names row 2", f"exit code {result.returncode}, {result.stderr!r}"


run_scenario(run_test)
