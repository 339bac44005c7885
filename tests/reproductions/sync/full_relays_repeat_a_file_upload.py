"""R4: files are uploaded again and again if four of six relays become full during the upload.

With `--control`, no relay has a limit.
"""

import json
import os

from support.client import Environment
from support.common import measure_wait
from support.sync import Link, RemoteDevice, run_scenario, start_routed_cluster, wait_until_ready

FILE_SIZE, FILE_COUNT = 1 << 19, 3
SAVE_TIMEOUT_S = 75


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment, 6), Link()
    for relay in [] if is_control else cluster.relays[2:]:
        path = relay.data_directory.parent / "relay.toml"
        config = path.read_text().partition("[limits]")[0]
        path.write_text(f"{config}\n[limits]\nmax_stored_bytes = 750000\n")
        relay.restart()
    wait_until_ready(cluster)
    link.set_profile(0.3, 8e6, 2e6)
    sender = RemoteDevice(cluster.create_device("sender"), link).start()
    group_id = sender.create_group("maps", [cluster.create_device("reader").start()])
    path, operation_ids = f"/v1/groups/{group_id}/files?name=map.bin", []
    for _ in range(FILE_COUNT):
        with sender.open_response("POST", path, b"data" + os.urandom(FILE_SIZE)) as response:
            operation_ids.append(json.loads(response.read())["operation_id"])

    def list_states() -> list[tuple[str, str | None]]:
        operations = map(sender.get_operation, operation_ids)
        return [(operation["state"], operation["error"]) for operation in operations]

    delay_s = measure_wait(lambda: set(list_states()) == {("saved", None)}, SAVE_TIMEOUT_S, 0.5)
    ratio = link.byte_counts["up"] / (FILE_SIZE * FILE_COUNT)
    return delay_s is not None and ratio < 2.5, (
        f"expected saved files; got {list_states()} after {delay_s or SAVE_TIMEOUT_S:.0f} s, "
        f"and an upload of {ratio:.1f} times their size"
    )


run_scenario(run_test)
