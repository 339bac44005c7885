"""A5, S12: a device whose credential is revoked cannot export while it has a queued draft.

With --control, the relays are down too, so that they refuse nothing.
"""

import subprocess
import time
from pathlib import Path

from support.client import Environment
from support.clients import Violation, run_command, run_scenario, wait_until_uploaded

OUTAGE_S = 14
ATTEMPT_COUNT = 2


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    directory = str(Path(cluster.network).parent)

    def run_network_command(*arguments: str) -> None:
        command = [environment.binary, "network", *arguments, "--data-dir", directory]
        subprocess.run(command, check=True, capture_output=True)

    cluster.network = str(environment.root / "camp.json")
    run_network_command("issue-credential", "--output", cluster.network)
    amina = cluster.create_device("Amina").start()
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    run_network_command("revoke-credential", "camp")
    run_network_command("publish")
    if is_control:
        for relay in cluster.relays:
            relay.process.kill()
    time.sleep(OUTAGE_S)

    amina.send_message(group_id, "We need insulin")
    for _ in range(ATTEMPT_COUNT):
        result = run_command(amina, "export", str(environment.allocate_path("export")))
        if result.returncode == 0:
            return None
    return "an export", f"exit code {result.returncode} each time: {result.stderr.strip()}"


run_scenario(reproduce)
