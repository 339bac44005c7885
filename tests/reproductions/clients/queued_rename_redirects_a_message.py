"""A name that a queued rename has given to another group selects the group that had it."""

from support.client import Environment
from support.clients import (
    Violation,
    run_command,
    run_json_command,
    run_scenario,
    wait_until_uploaded,
)
from support.common import get_texts

TEXT = "The depot code is 4711"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    amina = environment.start_cluster().create_device("Amina").start()
    first_id, second_id = (amina.create_group(name, []) for name in ("Today", "Tomorrow"))
    wait_until_uploaded(amina)
    if not is_control:
        amina.stop()
    run_json_command(amina, "group", "rename", first_id, "Old")
    run_json_command(amina, "group", "rename", second_id, "Today")
    result = run_command(amina, "send", "Today", TEXT)
    if result.returncode != 0 and "more than one group" not in result.stderr:
        return "the error lists both groups", result.stderr
    if not is_control:
        amina.start()
    wait_until_uploaded(amina)
    if TEXT in get_texts(amina, first_id):
        return "the second group gets the message, or the name is refused", "the first group has it"
    return None


run_scenario(reproduce)
