#!/usr/bin/env python3
"""A recovered device creates a second direct conversation although it lists the existing one.

With --control, the peer is connected and admits the device first.
"""

from support.client import Cluster, HttpError, require
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    recover_user,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def run_creation(cluster: Cluster) -> tuple[object, object]:
    phone, peer = (create_user(cluster, name).start() for name in ("phone", "peer"))
    body = {"name": "direct", "direct": True, "contacts": [peer.get_identity()["contact"]]}
    group_id = phone.request_json("POST", "/v1/groups", body)["group_id"]
    wait_for_membership([peer], group_id)
    wait_for_uploads(phone)
    phone.stop()
    if not IS_CONTROL:
        peer.stop()

    recovered = recover_user(cluster, phone, "recovered").start()
    wait_for_membership([recovered], group_id, "member" if IS_CONTROL else "device_pending")
    try:
        recovered.request_json("POST", "/v1/groups", body)
    except HttpError as error:
        require(error.status in (403, 409), str(error))
    return {"conversation_count": 1}, {"conversation_count": len(recovered.get_group_names())}


run_scenario(run_creation)
