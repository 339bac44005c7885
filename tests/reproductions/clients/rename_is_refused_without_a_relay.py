"""A rename fails with "not permitted" on a device that has started without a relay in reach.
`--control` leaves the relays running.
"""

from support.client import Environment
from support.clients import Violation, run_command, run_scenario, wait_until_uploaded


def run_test(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    admin = cluster.create_device("Amina").start()
    group_id = admin.create_group("Water", [cluster.create_device("Bao").start()])
    wait_until_uploaded(admin)
    admin.stop()
    if not is_control:
        for relay in cluster.relays:
            relay.process.kill()
    admin.start()
    result = run_command(admin, "group", "rename", group_id, "Water north")
    if result.returncode == 0:
        return None
    return "exit code 0", f"exit code {result.returncode}, {result.stderr.strip()}"


run_scenario(run_test)
