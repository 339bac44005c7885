"""Messages that expire while they wait for a key's secret never apply, although a holder of the
secret returns.
"""

import time

from support.client import Environment, require
from support.common import IS_CONTROL, measure_wait
from support.scale import (
    DELIVERY_DEADLINE_S,
    SECONDS_PER_HOUR,
    DeviceClock,
    create_users,
    list_missing,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
)

MESSAGE_COUNT = 1000
ABSENCE_DAY_COUNT = 6 if IS_CONTROL else 8
OBSERVATION_TIME_S = 20


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster()
    sender, phone = (user.start() for user in create_users(cluster, "user", 2))
    group_id = sender.create_group("relief", [phone])
    wait_for_membership([phone], group_id)
    wait_for_uploads(sender, phone)
    sender.stop()

    # The sender rotates concurrently with the link, so its keys have no wrap for the laptop.
    sender.start(offline=True).send_batch(
        group_id, [f"message {index}" for index in range(MESSAGE_COUNT)]
    )
    sender.export_lines()
    sender.stop()
    laptop = cluster.create_device("laptop", link=True).start()
    phone.link_device(laptop)
    wait_for_membership([laptop], group_id)
    wait_for_uploads(phone, laptop)
    time.sleep(1)
    phone.stop()
    laptop.stop()
    wait_for_uploads(sender.start())
    sender.wait_until_saved(sender.send_message(group_id, "after the link"))
    time.sleep(1)
    sender.stop()

    clock = DeviceClock(laptop)
    clock.start_device()
    clock.start_traffic_source(cluster)
    time.sleep(3)
    require(
        any(root["reason"] == "key" for root in list_missing(laptop)), "no event waits for a secret"
    )
    for _ in range(ABSENCE_DAY_COUNT * 6):
        clock.advance_time(4 * SECONDS_PER_HOUR, 0.1)
    time.sleep(3)

    sender.start()
    sender.wait_until_saved(sender.send_message(group_id, "back online"))

    def is_complete():
        return len(laptop.get_messages(group_id)) == MESSAGE_COUNT + 2

    delay_s = measure_wait(is_complete, OBSERVATION_TIME_S, 0.2)
    expectation = (
        f"expected {MESSAGE_COUNT + 2} messages on the laptop within {DELIVERY_DEADLINE_S} s "
        "of the sender's return"
    )
    if delay_s is not None:
        return delay_s <= DELIVERY_DEADLINE_S, f"{expectation}, got them after {delay_s:.1f} s"
    laptop.stop()
    clock.start_device()
    measure_wait(is_complete, DELIVERY_DEADLINE_S, 0.2)
    status = laptop.get_status()
    return False, (
        f"{expectation}, got {len(laptop.get_messages(group_id))} after "
        f"{OBSERVATION_TIME_S} s and a restart, "
        f"with expired={status['expired']}, held={status['held']} and "
        f"missing={list_missing(laptop)}"
    )


run_scenario(run)
