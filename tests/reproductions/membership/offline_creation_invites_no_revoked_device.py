#!/usr/bin/env python3
"""A group that is created offline from an outdated contact stays unknown to the revoked device."""

from __future__ import annotations

from support.client import Cluster
from support.membership import (
    create_user,
    get_device_id,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_text,
    wait_for_uploads,
)


def run_creation(cluster: Cluster) -> tuple[object, object]:
    alice, phone, carol = (create_user(cluster, name).start() for name in ("alice", "bob", "carol"))
    contacts = [device.get_identity()["contact"] for device in (phone, carol)]
    laptop = link_sibling(cluster, phone, "laptop")
    wait_for_uploads(phone)
    phone_id = get_device_id(phone)
    phone.stop()
    laptop.revoke_device(phone_id)
    wait_for_uploads(laptop)

    restart_device(alice, offline=True)
    body = {"name": "secret name", "contacts": contacts}
    group_id = alice.request_json("POST", "/v1/groups", body)["group_id"]
    send_saved(restart_device(alice), group_id, "secret")
    poll_until(lambda: all(group_id in it.get_group_names() for it in (carol, laptop)), 15)
    wait_for_text([carol, laptop], group_id, "secret")

    phone.start()
    poll_until(phone.get_group_names, 5)
    return {"groups": {}}, {"groups": phone.get_group_names()}


run_scenario(run_creation)
