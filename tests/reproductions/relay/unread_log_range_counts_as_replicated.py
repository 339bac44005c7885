"""The runbook allows replacing a disk whose unread log range has the only copy of saved events.

Messages are saved on two relays while the third is down. The first loses its disk, and the second
restarts with a temporary read error. If all relays then are ready with `0 under-replicated`, the
operator replaces the second disk. `--control` leaves the read error out.
"""

import time

from support.client import ContractError, Environment
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    FaultInjector,
    create_group,
    create_offline_member,
    get_cluster_status,
    read_records,
    restart_relay,
    wait_for_texts,
    wait_until_all_saved,
    wait_until_ready,
)

MESSAGE_COUNT, UNREADABLE_COUNT = 400, 100


def check_replacement(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(3)
    first, second, third = cluster.relays
    injector = FaultInjector(second)
    sender = cluster.create_device("sender").start()
    reader, contact = create_offline_member(cluster, "reader")
    group_id = create_group(sender, [contact])
    wait_until_all_saved(sender)
    restart_relay(second)
    wait_until_ready(cluster)

    third.process.kill()
    texts = [f"message {index}" for index in range(MESSAGE_COUNT)]
    sender.send_batch(group_id, texts)
    wait_until_all_saved(sender)
    second.process.kill()
    sender.stop()
    first.erase_data()
    records = read_records(second)
    if not IS_CONTROL:
        injector.fail_reads(records[-UNREADABLE_COUNT].offset, records[-1].end)
    for relay in cluster.relays:
        restart_relay(relay)
    time.sleep(5)

    try:
        wait_until_ready(cluster, 10)
    except ContractError:
        injector.restore_reads()
        wait_until_ready(cluster, 60)
    print(get_cluster_status(cluster))
    second.erase_data()
    injector.restore_reads()
    restart_relay(second)
    wait_until_ready(cluster)

    reader.start()
    missing_count = len(wait_for_texts(reader, group_id, texts, 15))
    return (
        missing_count == 0,
        f"expected 0 of {MESSAGE_COUNT} saved messages to be lost, got {missing_count}",
    )


run_scenario(check_replacement)
