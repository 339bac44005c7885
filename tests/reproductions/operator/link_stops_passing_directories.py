"""A link whose directory transfer was overtaken never transfers another directory."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import Environment, require, wait_until
from support.common import poll_until, run_script
from support.operator import Network, enter_mount_namespace


def publish_with_delays(network: Network) -> None:
    """Publish so that the last relay gets its peers' announcements before the operator's request,
    and their pages after it.
    """
    *peers, last_relay = network.relays
    last_relay.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(network.run, "publish")
        wait_until(
            lambda: all(peer.get_status()["directory_version"] > 1 for peer in peers),
            "the peers have the directory",
        )
        time.sleep(0.1)
        for peer in peers:
            peer.process.send_signal(signal.SIGSTOP)
        last_relay.process.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        for peer in peers:
            peer.process.send_signal(signal.SIGCONT)
        result.result()


def check_propagation(environment: Environment, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    network = Network(environment).start()
    last_relay = network.relays[-1]
    sender, stolen = (network.create_device(name).start() for name in ("sender", "stolen"))
    group_id = sender.create_group("Water", [stolen])
    stolen.wait_until_joined(group_id)
    stolen.stop()
    sender.wait_until_saved(sender.send_message(group_id, "new message"))
    sender.stop()

    # An announcement has 8 revocations, so the control needs no page.
    for index in range(8 if is_control else 9):
        network.issue_credential(f"former{index}")
        network.run("revoke-credential", f"former{index}")
    publish_with_delays(network)
    network.wait_until_ready()

    # The operator cannot connect to one relay. The links between the relays stay up.
    port = last_relay.address.rpartition(":")[2]
    rule = f"tcp dport {port} tcp flags == syn reject with tcp reset"
    table = f"table ip fault {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    network.run("revoke-credential", "stolen")
    print(network.run("publish", check=False).stderr.strip())
    subprocess.run(["nft", "delete", "table", "ip", "fault"], check=True)

    version = network.relays[0].get_status()["directory_version"]
    if poll_until(lambda: last_relay.get_status()["directory_version"] == version, 20):
        return None
    status = last_relay.get_status()
    require(status["connected_relay_count"] == 2, f"a link is down: {status}")
    stolen.start()
    is_admitted = poll_until(lambda: "new message" in stolen.get_texts(group_id), 15)
    return (
        f"expected directory version {version} on a relay with 2 links, got "
        f"{status['directory_version']} after 20 s (is_ready={status['is_ready']}); "
        f"the revoked credential downloaded a message: {is_admitted}"
    )


enter_mount_namespace("--net")
run_script(check_propagation)
