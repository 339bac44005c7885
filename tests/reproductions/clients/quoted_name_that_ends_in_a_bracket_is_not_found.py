"""A21: a name may be inside quotation marks or before a period, also if it ends in a bracket.

`--control` uses a name without brackets.
"""

from support.clients import run_command, run_json_command, run_scenario


def check_lookup(environment, is_control):
    device = environment.start_cluster().create_device("Device")
    name = "Camp north" if is_control else "Camp (north)"
    run_json_command(device, "group", "create", name)
    queries = (f"\u201c{name}\u201d", f"{name}.")
    failed_queries = [
        query for query in queries if run_command(device, "group", "show", query).returncode != 0
    ]
    return (f"the group {name}", f"no match for {failed_queries}") if failed_queries else None


run_scenario(check_lookup)
