"""An urgent message that arrives while its sender is revoked is never acknowledged, also after a
reset has revived that device. `--control` leaves the revocation out.
"""

import time

from support.client import Cluster, require
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    reset_devices,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)

TEXT = "Evacuate the north shelter"


def run_test(cluster: Cluster) -> tuple[object, object]:
    laptop, bao = (create_user(cluster, name).start() for name in ("Amina", "Bao"))
    phone = link_sibling(cluster, laptop, "phone")
    group_id = laptop.create_group("Water", [bao])
    wait_for_membership([phone, bao], group_id)
    bao.stop()
    event_id = send_saved(laptop, group_id, TEXT, urgent=True)
    wait_for_text([phone], group_id, TEXT)
    if not IS_CONTROL:
        phone.revoke_device(get_device_id(laptop))
        wait_for_uploads(phone)
    bao.start()
    wait_for_text([bao], group_id, TEXT)
    time.sleep(2)
    require(get_marks(bao, group_id) == {TEXT: False}, "Bao's message is marked")
    reset_devices(laptop)
    wait_for_membership([laptop], group_id)
    path = f"/v1/groups/{group_id}/messages/{event_id}"
    is_acknowledged = poll_until(lambda: laptop.request_json("GET", path)["acknowledged_by"], 20)
    return {"is_acknowledged": True}, {"is_acknowledged": is_acknowledged}


run_scenario(run_test)
