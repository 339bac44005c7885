"""`group add North Shelter CONTACT` discards "Shelter" and adds the person to the group North."""

from support.client import require
from support.clients import get_contact, get_group, run_command, run_scenario


def check_addition(environment, is_control):
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id = amina.create_group("North", [])
    amina.create_group("North Shelter", [])
    words = ["North Shelter"] if is_control else ["North", "Shelter"]
    result = run_command(amina, "group", "add", *words, get_contact(bao))
    require(result.returncode in (0, 2), f"hoska exited with {result.returncode}: {result.stderr}")
    if all(member["name"] != "Bao" for member in get_group(amina, group_id)["members"]):
        return None
    got = f"exit code {result.returncode}, stderr {result.stderr!r}, and Bao is a member of North"
    return "an error, or an addition to North Shelter", got


run_scenario(check_addition)
