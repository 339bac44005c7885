"""`cluster status --network FILE` must not exit with 0 while a relay that was added after FILE is
down.
"""

import time

from support.client import Environment
from support.common import run_command, run_script
from support.operator import Network


def check_status(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    network_file = network.issue_credential("monitor")
    (relay,) = network.add_relays(1)
    relay.start()
    network.run("publish", check=False)
    network.wait_until_ready()
    if is_control:
        network_file = network.issue_credential("monitor")
    relay.process.kill()
    time.sleep(4)
    result = run_command(
        network.binary, "cluster", "status", "--network", network_file, check=False
    )
    if result.returncode != 0:
        return None
    return (
        "expected: exit code 6 with one of four relays down; got: 0, "
        f"{result.stdout.count('ready')} ready relays and standard error {result.stderr!r}"
    )


if __name__ == "__main__":
    run_script(check_status)
