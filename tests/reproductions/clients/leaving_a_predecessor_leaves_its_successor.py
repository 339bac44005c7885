"""A21: `group leave` with the unique name of a direct conversation also leaves its successor.

With --control, the command has the predecessor's ID.
"""

from support.client import Environment
from support.clients import (
    Violation,
    get_contact,
    get_group,
    run_command,
    run_json_command,
    run_scenario,
    wait_until_uploaded,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))

    def create_conversation(name: str, *options: str) -> str:
        arguments = ("group", "create", name, get_contact(bao), "--direct", *options)
        return run_json_command(amina, *arguments)["group_id"]

    predecessor_id = create_conversation("March")
    successor_id = create_conversation("April", "--predecessor", "March")
    wait_until_uploaded(amina)
    result = run_command(amina, "group", "leave", predecessor_id if is_control else "March")
    wait_until_uploaded(amina)
    membership = get_group(amina, successor_id)["membership"]
    if membership != "member":
        return (
            "Amina is a member of April",
            f"membership {membership}, exit code {result.returncode}, output {result.stdout!r}",
        )
    return None


run_scenario(reproduce)
