#!/usr/bin/env python3
"""A removed creator returns and reads new messages.

Alice steps down on her phone, and Bob removes her. Her offline laptop then revokes the phone, and
another device saves that export. Carol was offline during the removal. Bob and Carol each send a
message, and Bob then readmits Alice.
"""

from support.client import Cluster, wait_until
from support.membership import (
    create_user,
    get_device_id,
    get_marks,
    link_sibling,
    poll_until,
    restart_device,
    run_scenario,
    save_export,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_return(cluster: Cluster) -> tuple[object, object]:
    names = ("alice", "bob", "carol", "forwarder")
    laptop, bob, carol, forwarder = (create_user(cluster, name).start() for name in names)
    phone, alice_id = link_sibling(cluster, laptop, "phone"), laptop.user_id
    group_id = laptop.create_group("group", [carol])
    laptop.add_members(group_id, [bob], role="admin")
    wait_for_membership([bob, phone, carol], group_id)
    wait_for_uploads(laptop)
    carol.stop()
    restart_device(laptop, offline=True)
    phone.request_json("PUT", f"/v1/groups/{group_id}/members/{alice_id}/role", {"role": "member"})
    wait_until(lambda: bob.get_member_roles(group_id)[alice_id] == "member", "bob has the demotion")
    bob.remove_member(group_id, alice_id)
    wait_for_uploads(bob)
    laptop.revoke_device(get_device_id(phone))
    save_export(forwarder, laptop)
    carol.start()
    for sender in (bob, carol):
        wait_until(lambda it=sender: alice_id in it.get_member_roles(group_id), "alice is back", 30)

    operations = {it: it.send_message(group_id, f"from {it.name}") for it in (bob, carol)}
    for sender in operations:
        laptop.import_lines(sender.export_lines())
    is_read = poll_until(lambda: get_marks(laptop, group_id), 3)
    blockers = [it.get_operation(operations[it]).get("blocker") or {} for it in operations]
    expected = {"alice reads": False, "blockers": ["reverted_exclusion"] * 2}
    actual = {"alice reads": is_read, "blockers": [blocker.get("kind") for blocker in blockers]}
    if actual == expected:
        bob.request_json("POST", f"/v1/groups/{group_id}/readmit", {"user_ids": [alice_id]})
        wait_for_text([bob], group_id, "from carol")
        wait_for_text([carol], group_id, "from bob")
    return expected, actual


run_scenario(run_return)
