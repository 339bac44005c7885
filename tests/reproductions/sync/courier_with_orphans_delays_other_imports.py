"""An import whose dependencies the relays lack delays the courier's upload of every later import by
minutes.

Carol, a connected non-member, imports Tuesday's incremental export of one group, without Monday's.
A few seconds later she imports a complete export of another group, with an urgent message.
`--control` leaves Tuesday's file out. `--same-group` imports Monday's file as the second one.
"""

import json
import os
import sys
import time

from support.client import Device, Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import list_texts, run_scenario, start_routed_cluster, wait_until_caught_up

MESSAGE_COUNT, TIMEOUT_S = (
    int(os.environ.get("MESSAGE_COUNT", 3000)),
    float(os.environ.get("TIMEOUT_S", 90)),
)


def export_lines(device: Device, after: int) -> list[bytes]:
    with device.open_response(
        "POST", "/v1/export", json.dumps({"after": after}).encode()
    ) as response:
        return response.read().splitlines()


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    upriver, hills, town, carol = (
        cluster.create_device(name).start() for name in ("upriver", "hills", "town", "carol")
    )
    upriver_group_id, hills_group_id = (
        upriver.create_group("upriver", [town]),
        hills.create_group("hills", [town]),
    )
    wait_until(lambda: len(town.get_group_names()) == 2, "town has joined both groups")
    for device in (upriver, hills):
        device.stop()
        device.start(offline=True)

    upriver.send_message(upriver_group_id, "urgent", urgent=True)
    upriver.send_batch(upriver_group_id, ["monday"] * 600)  # Includes a key rotation.
    monday_lines = export_lines(upriver, 0)
    monday_sequence = upriver.get_status()["sequence"]
    upriver.send_batch(upriver_group_id, ["tuesday " * 25] * MESSAGE_COUNT)
    tuesday_lines = export_lines(upriver, monday_sequence)
    hills.send_message(hills_group_id, "urgent", urgent=True)
    is_same_group = "--same-group" in sys.argv
    group_id, lines = (
        (upriver_group_id, monday_lines)
        if is_same_group
        else (hills_group_id, export_lines(hills, 0))
    )

    wait_until_caught_up(carol)
    if not is_control:
        carol.import_lines(tuesday_lines)
    time.sleep(10)
    carol.import_lines(lines)
    delay_s = measure_wait(lambda: "urgent" in list_texts(town, group_id), TIMEOUT_S, 0.2)
    print(
        f"tuesday's file has {sum(map(len, tuesday_lines))} bytes; carol has sent "
        f"{get_connectivity(carol)['sent_bytes']}"
    )
    got = f"it after {delay_s:.1f} s" if delay_s is not None else f"nothing after {TIMEOUT_S:g} s"
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the urgent message within 10 s of its import, got {got}",
    )


run_scenario(run_test)
