"""A9: after `edit` has cancelled the send that has a key, a composition with that key must be sent
or refused.

`--control` repeats the send with a new key.
"""

import json

from support.client import HttpError, require
from support.clients import run_scenario


def check_repeated_send(environment, is_control):
    device = environment.start_cluster().create_device("Device").start(offline=True)
    group_path = f"/v1/groups/{device.create_group('Water', [])}"
    file_ids = []
    for name in ("first.txt", "second.txt"):
        with device.open_response(
            "POST", f"{group_path}/composition/files?name={name}", b"content"
        ) as response:
            file_ids.append(json.load(response)["file_id"])
    location = {"latitude": 23.81, "longitude": 90.41}
    request = {"text": "Go north", "file_ids": file_ids, "idempotency_key": "report"}
    operation_ids = device.request_json("POST", f"{group_path}/composition/send", request)[
        "operation_ids"
    ]
    require(
        device.get_operation(operation_ids[0])["state"] == "queued", "the first part is not queued"
    )

    files = device.request_json("POST", f"/v1/operations/{operation_ids[0]}/edit", {})["files"]
    request = {
        "text": "Go south",
        "location": location,
        "file_ids": [file["file_id"] for file in files],
        "idempotency_key": "correction" if is_control else "report",
    }
    try:
        device.request_json("POST", f"{group_path}/composition/send", request)
    except HttpError as error:
        require(error.status < 500, str(error))
        return None
    texts = [
        operation["text"]
        for operation in device.request_json("GET", f"{group_path}/operations")["operations"]
    ]
    return (
        None
        if "Go south" in texts
        else ("an error, or a queued 'Go south'", f"status 200 and the queued texts {texts}")
    )


run_scenario(check_repeated_send)
