"""An export that nobody receives makes relays invite a device whose revocation they have saved."""

from support.client import Cluster
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def reproduce(cluster: Cluster) -> tuple[object, object]:
    alice, phone = (create_user(cluster, name).start() for name in ("alice", "bob"))
    outdated_contact, phone_id = phone.get_identity()["contact"], get_device_id(phone)
    laptop = link_sibling(cluster, phone, "laptop")
    wait_for_uploads(phone)
    phone.stop()
    laptop.revoke_device(phone_id)
    wait_for_uploads(laptop)

    restart_device(alice, offline=True)
    body = {"name": "secret name", "contacts": [outdated_contact]}
    group_id = alice.request_json("POST", "/v1/groups", body)["group_id"]
    alice.send_message(group_id, "secret")
    if not IS_CONTROL:
        alice.export_lines()
    restart_device(alice)
    wait_for_membership([laptop], group_id)
    wait_for_text([laptop], group_id, "secret")
    wait_for_uploads(alice)

    phone.start()
    if not poll_until(phone.get_group_names, 5):
        return [], []
    poll_until(lambda: get_marks(phone, group_id), 2)
    return [], [*phone.get_group_names().values(), *get_marks(phone, group_id)]


run_scenario(reproduce)
