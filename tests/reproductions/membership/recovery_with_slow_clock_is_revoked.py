#!/usr/bin/env python3
"""A device that recovers while its clock is behind an earlier reset is revoked from the start.
Requires faketime.

With --control, the clock is right.
"""

import subprocess
import time

from support.client import Cluster, Device
from support.common import IS_CONTROL, get_membership
from support.membership import (
    create_user,
    poll_until,
    reset_devices,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)


def run_recovery(cluster: Cluster) -> tuple[object, object]:
    admin, phone = (create_user(cluster, name).start() for name in ("admin", "phone"))
    group_id = admin.create_group("group", [phone])
    wait_for_membership([phone], group_id)
    reset_devices(phone)
    wait_for_uploads(phone)
    phone.stop()
    time.sleep(2)

    recovered = Device(cluster.environment, "recovered")
    command = [] if IS_CONTROL else ["faketime", "-1 hour"]
    command += [cluster.environment.binary, "init", "--data-dir", str(recovered.data_directory)]
    command += ["--network", cluster.network, "--name", phone.name, "--recover"]
    subprocess.run(
        command, input=phone.recovery_key, text=True, capture_output=True, check=True, timeout=20
    )
    recovered.start()
    poll_until(lambda: get_membership(recovered, group_id) == "member", 20)
    return {"membership": "member"}, {"membership": get_membership(recovered, group_id)}


run_scenario(run_recovery)
