#!/usr/bin/env python3
"""A linked device never joins a group whose admin looked the user up before the link and uploaded
the grant after it.

With --control, the admin restarts and uploads before the link.
"""

import time

from support.client import Cluster
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    enter_network_namespace,
    interrupt_addition,
    link_sibling,
    poll_until,
    run_scenario,
    send_saved,
    wait_for_uploads,
)


def run_link(cluster: Cluster) -> tuple[object, object]:
    admin, phone = (create_user(cluster, name).start() for name in ("admin", "phone"))
    group_id = interrupt_addition(admin, phone)
    if IS_CONTROL:
        wait_for_uploads(admin.start(), timeout_s=30)

    laptop = link_sibling(cluster, phone, "laptop")
    wait_for_uploads(phone, laptop)
    time.sleep(3)
    phone.stop()
    if not IS_CONTROL:
        wait_for_uploads(admin.start(), timeout_s=30)

    send_saved(admin, group_id, "hello")
    poll_until(lambda: get_membership(laptop, group_id) == "member", 30)
    return {"membership": "member"}, {"membership": get_membership(laptop, group_id)}


enter_network_namespace()
run_scenario(run_link)
