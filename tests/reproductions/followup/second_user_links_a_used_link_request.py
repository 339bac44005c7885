"""Linking a device that belongs to another user must not show that user the members of the caller's
groups.
"""

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network, request_status


def check_link(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    first, second, witness = (
        network.create_device(name).start() for name in ("first", "second", "witness")
    )
    laptop = network.create_device("laptop", ["--link"]).start()
    shared_id, private_id = (
        first.create_group("Shared", [second]),
        second.create_group("Private", [witness]),
    )
    second.wait_until_joined(shared_id)
    body = {"link_request": laptop.get_identity()["link_request"]}
    if not is_control:
        first.request_json("POST", "/v1/devices", body)
        laptop.wait_until_joined(shared_id)
        first.wait_until_all_saved()
        second.wait_until_saved(
            second.send_message(shared_id, "the second user has the link of the first")
        )
    status, _ = request_status(second, "POST", "/v1/devices", body)
    if status != 200 or poll_until(lambda: private_id in laptop.get_group_names(), 12):
        return None
    entries = [
        entry
        for entry in laptop.get_feed()
        if entry["group_id"] == private_id and entry.get("membership")
    ]
    names = sorted(
        {
            change["name"]
            for entry in entries
            for change in entry["membership"]["changes"]
            if change.get("name")
        }
    )
    live_count = sum(
        device["is_live"] for device in second.request_json("GET", "/v1/devices")["devices"]
    )
    return (
        "expected: the link is refused or the device joins the caller's groups; got: "
        f"status 200, {live_count} live "
        "devices, the device stays with the first user, and its feed names the members "
        f"{names} of the private group"
    )


if __name__ == "__main__":
    run_script(check_link)
