"""An edit that was queued on one device replaces a later edit from the user's other device."""

import time

from support.client import Device, Environment, wait_until
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts, poll_until

EARLIER_TEXT, LATER_TEXT = "15 School Road", "41 School Road"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    laptop, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    phone = cluster.create_device("Phone", link=True).start()
    group_id = laptop.create_group("Water", [bao])
    laptop.link_device(phone)
    wait_for_membership(phone, group_id)
    operation_id = laptop.send_message(group_id, "14 School Road", urgent=True)
    event_id = laptop.wait_until_saved(operation_id)["event_id"]
    wait_until(lambda: get_texts(phone, group_id), "the phone has the message", 20)

    def edit_message(device: Device, text: str) -> str:
        path = f"/v1/groups/{group_id}/messages/{event_id}/edit"
        return device.request_json("POST", path, {"text": text})["operation_id"]

    if not is_control:
        phone.stop()
        phone.start(offline=True)
    edit_message(phone, EARLIER_TEXT)
    time.sleep(3)
    laptop.wait_until_saved(edit_message(laptop, LATER_TEXT))
    wait_until(lambda: get_texts(bao, group_id) == [LATER_TEXT], "Bao has the later edit", 20)
    phone.stop()
    phone.start()
    wait_until_uploaded(phone)
    if poll_until(lambda: get_texts(bao, group_id) != [LATER_TEXT], 5):
        return f"Bao reads {LATER_TEXT!r}", repr(get_texts(bao, group_id))
    return None


run_scenario(reproduce)
