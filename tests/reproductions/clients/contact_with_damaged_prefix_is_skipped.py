"""A24: in a pasted list, a contact with a damaged prefix must be an error or be added, never be
skipped.

`--control` pastes the intact contacts.
"""

import json

from support.client import require
from support.clients import get_contact, run_command, run_json_command, run_scenario

DAMAGE = {
    "first character not selected": lambda contact: contact[1:],
    "hyphen lost at a line break": lambda contact: contact.replace(
        "hoska-contact-", "hoska-contact\n", 1
    ),
}


def check_pasted_list(environment, is_control):
    cluster = environment.start_cluster()
    admin, first, second = (cluster.create_device(name) for name in ("Admin", "First", "Second"))
    failures = []
    for description, damage_contact in DAMAGE.items():
        contact = get_contact(first) if is_control else damage_contact(get_contact(first))
        result = run_command(
            admin, "--json", "group", "create", description, f"{contact}\n{get_contact(second)}"
        )
        if result.returncode == 2:
            continue
        require(
            result.returncode == 0,
            f"hoska group create exited with {result.returncode}: {result.stderr}",
        )
        members = run_json_command(admin, "group", "show", json.loads(result.stdout)["group_id"])[
            "members"
        ]
        names = sorted(member["name"] for member in members)
        if "First" not in names:
            failures.append(f"{description}: exit code 0 with the members {names}")
    return ("exit code 2, or a group with both contacts", "; ".join(failures)) if failures else None


run_scenario(check_pasted_list)
