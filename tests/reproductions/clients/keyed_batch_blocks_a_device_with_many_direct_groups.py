"""A keyed batch to a direct conversation delays an urgent message of another group by over 10 s."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.client import Environment, wait_until
from support.clients import Violation, get_contact, run_scenario, wait_for_membership
from support.common import get_texts

DIRECT_GROUP_COUNT = 1800
BATCH_SIZE = 10_000


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    dispatcher, bao = (cluster.create_device(name).start() for name in ("Dispatcher", "Bao"))
    group_id = dispatcher.create_group("Water", [bao])
    wait_for_membership(bao, group_id)

    def create_direct_group(index: int) -> str:
        contact = get_contact(cluster.create_device(f"User{index}"))
        body = {"name": "Direct", "contacts": [contact], "direct": True}
        return dispatcher.request_json("POST", "/v1/groups", body)["group_id"]

    with ThreadPoolExecutor(8) as executor:
        direct_ids = list(executor.map(create_direct_group, range(DIRECT_GROUP_COUNT)))
        wait_until(lambda: dispatcher.get_status()["unsaved"] == 0, "the groups are saved", 90)
        messages = [
            {"text": f"Row {index}", "idempotency_key": None if is_control else f"row {index}"}
            for index in range(BATCH_SIZE)
        ]
        path = f"/v1/groups/{direct_ids[0]}/messages/batch"
        executor.submit(dispatcher.request_json, "POST", path, {"messages": messages})
        time.sleep(0.2)
        body = {"text": "Evacuate", "urgent": True}
        sent = bao.request_json("POST", f"/v1/groups/{group_id}/messages", body)
        bao.wait_until_saved(sent["operation_id"])
        start_time = time.monotonic()
        wait_until(
            lambda: "Evacuate" in get_texts(dispatcher, group_id),
            "the dispatcher has the urgent message",
            180,
        )
        latency_s = time.monotonic() - start_time
    print(f"latency: {latency_s:.1f} s")
    return ("delivery within 10 s", f"{latency_s:.1f} s") if latency_s > 10 else None


run_scenario(reproduce)
