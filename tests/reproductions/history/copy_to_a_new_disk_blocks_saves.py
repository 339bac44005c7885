"""C12, O5: while a relay copies events over a slow link, its receipts wait behind that copy.

Only the traffic between relays is limited. `--control` keeps the relay's disk. With `--two-relays`,
the disk is the only fault. Otherwise a third relay fails during the copy.
"""

import sys
import time

from support.client import require
from support.history import Network, clear_directory, run_command, run_scenario

LINK_RATE = "2mbit"
GROUP_COUNT = 16
FILE_SIZE = 2 << 20
DEADLINE_S = 10


def limit_relay_links(relays):
    """Limit what each relay receives from the others to `LINK_RATE`, with 50 ms of queue."""
    commands = []
    for relay in relays:
        device = f"dev {relay.host.interface}"
        commands += [
            f"qdisc add {device} root handle 1: htb",
            f"class add {device} parent 1: classid 1:1 htb rate 1gbit quantum 1500",
            f"qdisc add {device} parent 1:1 tbf rate {LINK_RATE} burst 8k latency 50ms",
        ]
        commands += [
            f"filter add {device} parent 1: u32 match ip src {peer.host.address} flowid 1:1"
            for peer in relays
        ]
    run_command("tc", "-batch", "-", stdin_text="\n".join(commands))


def poll_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def measure_save_latency(environment, is_control):
    network = Network(environment, 2 if "--two-relays" in sys.argv else 3)
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))

    def is_saved():
        return sender.get_status()["unsaved"] == 0

    group_ids = [sender.create_group(f"group {index}", [reader]) for index in range(GROUP_COUNT)]
    for group_id in group_ids:
        route = f"/v1/groups/{group_id}/files?name=map.txt"
        with sender.open_response("POST", route, b"x" * FILE_SIZE):
            require(poll_until(is_saved, 60), "a file is not saved after 60 s")
    time.sleep(3)
    limit_relay_links(network.relays)

    relay = network.relays[0]
    relay.process.kill()
    if not is_control:
        clear_directory(relay.data_directory)
    relay.restart()
    time.sleep(3)
    for third_relay in network.relays[2:]:
        third_relay.process.kill()
    time.sleep(8)

    started_at = time.monotonic()
    for group_id in group_ids:
        sender.send_message(group_id, "evacuate", urgent=True)
    poll_until(lambda: all("evacuate" in reader.get_texts(it) for it in group_ids), 40)
    print(f"waited {time.monotonic() - started_at:.1f} s for the deliveries")
    poll_until(is_saved, 60)
    latency_s = time.monotonic() - started_at
    print(f"waited {latency_s:.1f} s for the saves; {sender.get_status()['unsaved']} are unsaved")
    expected = f"delivered and saved within {DEADLINE_S} s"
    return expected, expected if latency_s <= DEADLINE_S else f"at least {latency_s:.0f} s"


run_scenario(measure_save_latency)
