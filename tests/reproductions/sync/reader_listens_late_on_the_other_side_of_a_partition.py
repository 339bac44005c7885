"""A reader that regains its route to a partitioned zone gets that zone's messages late."""

import sys
import time
from pathlib import Path

from support.client import Device, Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, wait_until_caught_up

sys.path.insert(0, str(Path(__file__).parent / "stress"))
from topology import Topology

GROUP_COUNT = 8
OUTAGE_S = 26
MAX_DELIVERY_S = 10


def save_texts(sender: Device, group_ids: list[str], text: str) -> None:
    for operation_id in [sender.send_message(group_id, text) for group_id in group_ids]:
        sender.wait_until_saved(operation_id, 60)


def reproduce(environment: Environment, is_control: bool) -> tuple[bool, str]:
    topology = Topology(environment, 9)
    sender, reader = (topology.start_device(name) for name in ("sender", "reader"))
    group_ids = [reader.create_group(f"Group {index}", [sender]) for index in range(GROUP_COUNT)]
    for device in (sender, reader):
        wait_until(lambda: len(device.get_group_names()) == GROUP_COUNT, "all have joined", 60)
        wait_until_caught_up(device, 60)
    save_texts(sender, group_ids, "before")

    zone = [relay for relay in topology.relays if relay.zone == "zone2"]
    other_hosts = [relay.host for relay in topology.relays if relay not in zone]
    zone_hosts = [relay.host for relay in zone]
    topology.partition_hosts([*zone_hosts, sender.link], [*other_hosts, reader.link])
    time.sleep(OUTAGE_S / 4)
    save_texts(sender, group_ids, "inside")
    sender.process.kill()
    time.sleep(OUTAGE_S * 3 / 4)

    zone[0].process.kill()
    for host in zone_hosts:
        host.drop_packets_from(other_hosts)
    reader.link.drop_packets_from([])
    if is_control:
        topology.heal_partitions()
    delay_s = measure_wait(lambda: all("inside" in list_texts(reader, it) for it in group_ids), 60)
    result = "no delivery in 60 s" if delay_s is None else f"{delay_s:.1f} s"
    is_timely = delay_s is not None and delay_s <= MAX_DELIVERY_S
    return is_timely, f"expected at most {MAX_DELIVERY_S} s, got {result}"


run_scenario(reproduce)
