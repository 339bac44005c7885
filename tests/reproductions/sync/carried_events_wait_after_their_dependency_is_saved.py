"""A courier offers refused events again only after a backoff of minutes, although their dependency
has been saved.

Carol imports Tuesday's small incremental export. GAP_S later, Dan imports Monday's, with the keys
that it needs. Both are connected non-members. `--control` lets Dan import first.
"""

import json
import os
import time

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario, start_routed_cluster, wait_until_caught_up

GROUP_COUNT = 6  # Each group has its own random backoff.
GAP_S, TIMEOUT_S = float(os.environ.get("GAP_S", 60)), float(os.environ.get("TIMEOUT_S", 45))


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    upriver, town, carol, dan = (
        cluster.create_device(name).start() for name in ("upriver", "town", "carol", "dan")
    )
    group_ids = [upriver.create_group(f"group {index}", [town]) for index in range(GROUP_COUNT)]
    wait_until(lambda: len(town.get_group_names()) == GROUP_COUNT, "town has joined every group")
    upriver.stop()
    upriver.start(offline=True)
    for group_id in group_ids:
        upriver.send_batch(group_id, ["monday"] * 510)  # Includes a key rotation.
    monday_lines = upriver.export_lines()
    body = json.dumps({"after": upriver.get_status()["sequence"]}).encode()
    for group_id in group_ids:
        upriver.send_message(group_id, "tuesday", urgent=True)
    with upriver.open_response("POST", "/v1/export", body) as response:
        tuesday_lines = response.read().splitlines()

    imports = [(carol, tuesday_lines), (dan, monday_lines)]
    for index, (courier, lines) in enumerate(reversed(imports) if is_control else imports):
        time.sleep(index * GAP_S)
        wait_until_caught_up(courier)
        courier.import_lines(lines)

    def count_messages(text: str) -> int:
        return sum(list_texts(town, group_id).count(text) for group_id in group_ids)

    wait_until(
        lambda: count_messages("monday") == 510 * GROUP_COUNT, "town has monday's messages", 30, 0.2
    )
    delay_s = measure_wait(lambda: count_messages("tuesday") == GROUP_COUNT, TIMEOUT_S, 0.5)
    got = (
        f"{count_messages('tuesday')} of {GROUP_COUNT} after "
        f"{TIMEOUT_S if delay_s is None else delay_s:.1f} s"
    )
    return (
        delay_s is not None and delay_s <= 10,
        f"expected tuesday's urgent messages within 10 s of monday's, got {got}",
    )


run_scenario(run_test)
