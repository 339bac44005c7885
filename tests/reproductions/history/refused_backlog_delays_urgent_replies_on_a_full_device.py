#!/usr/bin/env python3
"""B7, C14, C16: on a slow link, a full device shows urgent replies late. Requires root.

With --control, the devices have space and download the same backlog.
"""

import shutil
import time

from support.client import require, wait_until
from support.history import Network, run_command, run_scenario

RECIPIENT_COUNT = 8
LINK_KILOBITS_PER_S = 60
BACKLOG_COUNT = 10_000
REPLY_COUNT = 12
REPLY_INTERVAL_S = 5
DEADLINE_S = 10
OBSERVATION_S = 30
# One of 96 deliveries was late in a control run.
MAX_LATE_COUNT = 2


def create_device_on_own_disk(environment, network):
    directory = environment.allocate_path("recipient")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", directory)
    environment.allocate_path = lambda _: directory
    device = network.create_device("recipient")
    del environment.allocate_path
    return device


def run_replies(environment, is_control):
    network = Network(environment)
    sender = network.create_device("sender").start()
    recipients = [
        create_device_on_own_disk(environment, network).start() for _ in range(RECIPIENT_COUNT)
    ]
    group_id = sender.create_group("group", recipients)
    for recipient in recipients:
        wait_until(recipient.get_group_names, "the recipient has joined")
        recipient.stop()
        if not is_control:
            used_size = shutil.disk_usage(recipient.data_directory).used
            run_command("mount", "-o", f"remount,size={used_size}", recipient.data_directory)
    sender.send_batch(group_id, ["x" * 200] * BACKLOG_COUNT)
    wait_until(lambda: not sender.get_status()["unsaved"], "the backlog is saved", 60)
    for recipient in recipients:
        recipient.host.set_rate(LINK_KILOBITS_PER_S)
        recipient.start()
        require(is_control or recipient.get_status()["is_storage_full"], "a device is not full")
    time.sleep(10)

    def send_and_save(**options):
        operation_id = sender.send_message(group_id, "Bridge is closed", **options)
        sender.wait_until_saved(operation_id)
        return sender.get_operation(operation_id)["event_id"]

    save_times, delays = {}, {}

    def record_delays(duration_s):
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            for index, recipient in enumerate(recipients):
                for message in recipient.request_json("GET", "/v1/urgent")["messages"]:
                    event_id = message["event_id"]
                    delays.setdefault((index, event_id), time.monotonic() - save_times[event_id])
            time.sleep(0.25)

    for _ in range(REPLY_COUNT):
        event_id = send_and_save(urgent=True, parent=send_and_save())
        save_times[event_id] = time.monotonic()
        record_delays(REPLY_INTERVAL_S)
    record_delays(OBSERVATION_S - REPLY_INTERVAL_S)
    print(f"delays in seconds: {sorted(round(delay, 1) for delay in delays.values())}")
    timely_count = sum(delay <= DEADLINE_S for delay in delays.values())
    late_count = RECIPIENT_COUNT * REPLY_COUNT - timely_count
    expected = f"at most {MAX_LATE_COUNT} deliveries after {DEADLINE_S} s"
    return expected, expected if late_count <= MAX_LATE_COUNT else late_count


run_scenario(run_replies)
