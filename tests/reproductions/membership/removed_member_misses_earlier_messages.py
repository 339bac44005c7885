#!/usr/bin/env python3
"""A member whom a stale admin removes never gets the messages that were saved before that.

Dana and an admin are offline while the creator adds three users and sends a message after each.
The admin then removes Dana, who learns that from its export and connects afterwards.
With --control, she learns it from relays.
"""

from support.client import Cluster
from support.common import IS_CONTROL
from support.membership import (
    create_user,
    get_marks,
    poll_until,
    restart_device,
    run_scenario,
    send_saved,
    wait_for_membership,
    wait_for_text,
    wait_for_uploads,
)


def run_removal(cluster: Cluster) -> tuple[object, object]:
    names = ("creator", "admin", "dana")
    creator, admin, dana = (create_user(cluster, name).start() for name in names)
    group_id = creator.create_group("group", [dana])
    creator.add_members(group_id, [admin], role="admin")
    texts = ["first"]
    send_saved(creator, group_id, texts[0])
    wait_for_membership([admin, dana], group_id)
    wait_for_text([admin, dana], group_id, texts[0])
    for device in (admin, dana):
        restart_device(device, offline=True)
    for index in range(3):
        creator.add_members(group_id, [create_user(cluster, f"joiner{index}").start()])
        texts.append(f"saved before the removal {index}")
        send_saved(creator, group_id, texts[-1])

    admin.remove_member(group_id, dana.user_id)
    if not IS_CONTROL:
        dana.import_lines(admin.export_lines())
    wait_for_uploads(restart_device(admin))
    wait_for_membership([restart_device(dana)], group_id, "removed")
    poll_until(lambda: list(get_marks(dana, group_id)) == texts, 15)
    restart_device(dana)  # A removed device downloads its last epochs once per connection.
    poll_until(lambda: list(get_marks(dana, group_id)) == texts, 15)
    print(dana.request_json("GET", f"/v1/groups/{group_id}")["missed_count"], "counted as missed")
    return texts, list(get_marks(dana, group_id))


run_scenario(run_removal)
