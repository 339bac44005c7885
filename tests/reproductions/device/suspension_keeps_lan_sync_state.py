"""A device that had a LAN peer before a machine's sleep seals under the old key when it wakes
without that peer.

In a sleep the wall clock advances and the monotonic clock does not. This script stops the process
briefly and advances only its wall clock by an hour, with libfaketime. With --control, the device
has no LAN peer.
"""

import glob
import signal
import time

from support.client import Environment, require, wait_until
from support.common import IS_CONTROL, get_texts
from support.device import (
    PromiseViolation,
    drop_connections,
    enter_namespaces,
    get_membership,
    run_scenario,
    start_with_options,
    transfer_events,
    wait_for_group,
    wait_until_all_saved,
)

SECRET_TEXT = "sent after the removal was saved"
PEER_ADDRESS = "127.0.0.1:7777"


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    names = ("admin", "laptop", "peer", "removed")
    admin, laptop, peer, removed = (cluster.create_device(name).start() for name in names)
    group_id = admin.create_group("confidential", [laptop, peer, removed])
    wait_for_group([laptop, peer, removed], group_id)
    for device in (laptop, peer):
        device.stop()
    start_with_options(peer, ["--lan-listen", PEER_ADDRESS])
    offset_path = environment.root / "clock-offset"
    offset_path.write_text("+0")
    faketime = [
        "env",
        "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_NO_CACHE=1",
    ]
    faketime += [f"FAKETIME_TIMESTAMP_FILE={offset_path}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    start_with_options(laptop, [] if IS_CONTROL else ["--lan-peer", PEER_ADDRESS], faketime)
    laptop.wait_until_saved(laptop.send_message(group_id, "before the removal"))
    time.sleep(2)
    peer_count = laptop.request_json("GET", "/v1/connectivity")["lan_peer_count"]
    require(peer_count == (0 if IS_CONTROL else 1), f"lan_peer_count is {peer_count}")

    laptop.process.send_signal(signal.SIGSTOP)
    drop_connections(laptop)
    peer.process.kill()
    admin.remove_member(group_id, removed.get_user_id())
    wait_until_all_saved(admin)
    wait_until(
        lambda: get_membership(removed, group_id) == "removed",
        "the removed user has applied its removal",
    )
    offset_path.write_text("+3600")
    laptop.process.send_signal(signal.SIGCONT)

    operation_id = laptop.send_message(group_id, SECRET_TEXT)
    print("state directly after the send:", laptop.get_operation(operation_id)["state"])
    laptop.wait_until_saved(operation_id, 30)
    wait_until(lambda: SECRET_TEXT in get_texts(admin, group_id), "the admin has the message")
    transfer_events(admin, removed)
    if SECRET_TEXT in get_texts(removed, group_id):
        raise PromiseViolation(
            "expected: after a suspension, the draft waits for a relay or a live peer, "
            "and the removed user cannot "
            f"decrypt it; got: the removed user shows {SECRET_TEXT!r}"
        )


enter_namespaces()
run_scenario(run)
