"""A courier that joins a group whose events it has carried reports `is_caught_up: false` until it
restarts.

`--control` leaves the import out.
"""

import time

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import list_texts, run_command, run_scenario, start_routed_cluster

TIMEOUT_S = 40


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    admin, carol = (cluster.create_device(name).start() for name in ("admin", "carol"))
    group_id = admin.create_group("group", [])
    admin.wait_until_saved(admin.send_message(group_id, "carried"))
    if not is_control:
        carol.import_lines(admin.export_lines())
    wait_until(lambda: carol.get_status()["unsaved_imports"] == 0, "the imports are saved", 30)
    admin.add_members(group_id, [carol])
    admin.send_message(group_id, "welcome")
    wait_until(lambda: "welcome" in list_texts(carol, group_id), "carol has joined")
    time.sleep(1)

    is_caught_up = (
        measure_wait(lambda: get_connectivity(carol)["is_caught_up"], TIMEOUT_S, 0.2) is not None
    )
    print(run_command(environment, "status", "--data-dir", str(carol.data_directory)))
    remaining_count = get_connectivity(carol)["backlog_remaining"]
    return is_caught_up, (
        f"expected is_caught_up true on an idle device within {TIMEOUT_S} s, got "
        f"{is_caught_up} with "
        f"backlog_remaining {remaining_count}"
    )


run_scenario(run_test)
