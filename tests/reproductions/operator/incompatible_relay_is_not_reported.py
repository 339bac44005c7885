"""An upgraded relay must report that the other relays still run the protocol of 0.1.0."""

import time

from support.client import Environment
from support.common import get_binary, run_script
from support.operator import Network


def check_report(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment, binary=get_binary("HOSKA_V1_BINARY")).start()
    time.sleep(3)
    # The relay with the lower ID dials. The control upgrades the one that is dialed.
    relay = (max if is_control else min)(network.relays, key=lambda relay: relay.id)
    relay.stop()
    network.binary = environment.binary
    relay.start()
    time.sleep(20)
    count = sum(it.get_metrics().get("incompatible_links_total", 0) for it in network.relays)
    if count > 0:
        return None
    has_warning = any("protocol" in it.log_path.read_text() for it in network.relays)
    return (
        "expected: incompatible_links_total rises; got: 0 on every relay after 20 s, and a "
        f"log line about it: {has_warning}"
    )


if __name__ == "__main__":
    run_script(check_report)
