"""Concurrent membership changes make over ten keys each, and messages to a member on 2G wait behind
them.

Needs about twelve idle cores. The output has the share of the time for which the recipient waited
for a core.
"""

import threading
import time

from support.client import Device, Environment, require
from support.common import IS_CONTROL, get_connectivity, get_membership
from support.scale import (
    DELIVERY_DEADLINE_S,
    create_link,
    create_unlinked_device,
    create_users,
    map_concurrently,
    read_cpu_time_s,
    read_run_queue_time_s,
    run_scenario,
    set_network_namespace,
    start_routed_cluster,
    wait_for_membership,
    wait_for_uploads,
)

MEMBER_COUNT = 120
ROUND_TRIP_MS = 600
CHANGES_PER_KIND = 20
ADMIN_COUNT, LINK_COUNT = 6, 10
MIN_PROBE_TIME_S, DRAIN_TIMEOUT_S = 25, 40


def run(environment: Environment) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    slow_namespace = create_link(cluster, 300, "250kbit", "50kbit")
    recipient = create_users(cluster, "recipient", 1)[0].start()
    namespace = create_link(cluster, ROUND_TRIP_MS)
    users = map_concurrently(Device.start, create_users(cluster, "user", MEMBER_COUNT - 1))
    joiners = map_concurrently(Device.start, create_users(cluster, "joiner", CHANGES_PER_KIND))
    siblings = [
        create_unlinked_device(cluster, f"sibling{index}").start() for index in range(LINK_COUNT)
    ]
    admins, (sender, *members) = users[:ADMIN_COUNT], users[ADMIN_COUNT:]
    body = {"name": "relief", "contacts": [user.contact for user in (recipient, sender, *members)]}
    group_id = admins[0].request_json("POST", "/v1/groups", body)["group_id"]
    admins[0].add_members(group_id, admins[1:], role="admin")
    wait_for_membership(users, group_id)
    wait_for_uploads(admins[0])
    sender.wait_until_saved(sender.send_message(group_id, "start"))
    time.sleep(4)

    changes = []
    members_path = f"/v1/groups/{group_id}/members"
    for index, joiner in enumerate(joiners):
        admin, leaver, target = admins[index % ADMIN_COUNT], members.pop(), members.pop()
        changes.append((leaver, "DELETE", f"{members_path}/{leaver.user_id}", {}))
        changes.append((admin, "DELETE", f"{members_path}/{target.user_id}", None))
        changes.append((admin, "POST", members_path, {"contacts": [joiner.contact]}))
    for sibling in siblings:
        changes.append(
            (
                members.pop(),
                "POST",
                "/v1/devices",
                {"link_request": sibling.get_identity()["link_request"]},
            )
        )

    def make_changes(device: Device) -> None:
        for author, *request in changes:
            if author is device:
                device.request_json(*request)

    def make_all_changes() -> None:
        authors = list(dict.fromkeys(author for author, *_ in changes))
        if not IS_CONTROL:
            map_concurrently(make_changes, authors, len(authors))
            return
        for author in authors:
            make_changes(author)
            time.sleep(1.5 * ROUND_TRIP_MS / 1000)

    send_times, delays = {}, {}

    def send_probes() -> None:
        while change_thread.is_alive() or time.monotonic() - start_time < MIN_PROBE_TIME_S:
            text = f"probe {len(send_times)}"
            send_times[text] = time.monotonic()
            sender.send_message(group_id, text)
            time.sleep(1)

    set_network_namespace(slow_namespace)
    sequence, initial_bytes = (
        recipient.get_status()["sequence"],
        get_connectivity(recipient)["received_bytes"],
    )
    require(get_membership(recipient, group_id) == "member", "the recipient has not joined")
    set_network_namespace(namespace)
    start_time, initial_queue_time_s = time.monotonic(), read_run_queue_time_s(recipient)
    initial_cpu_time_s, sender_sequence = (
        sum(map(read_cpu_time_s, users)),
        sender.get_status()["sequence"],
    )
    change_thread, probe_thread = (
        threading.Thread(target=job, daemon=True) for job in (make_all_changes, send_probes)
    )
    change_thread.start()
    probe_thread.start()
    set_network_namespace(slow_namespace)
    while probe_thread.is_alive() or (
        len(delays) < len(send_times)
        and time.monotonic() - max(send_times.values()) < DRAIN_TIMEOUT_S
    ):
        for entry in recipient.request_json(
            "GET", f"/v1/feed?after={sequence}&messages=true&limit=10000"
        )["entries"]:
            sequence, text = entry["sequence"], entry.get("message", {}).get("text")
            if text in send_times:
                delays[text] = time.monotonic() - send_times[text]
        time.sleep(0.2)
    end_time = time.monotonic()
    byte_count = get_connectivity(recipient)["received_bytes"] - initial_bytes
    queue_share = (read_run_queue_time_s(recipient) - initial_queue_time_s) / (
        end_time - start_time
    )
    core_count = (sum(map(read_cpu_time_s, users)) - initial_cpu_time_s) / (end_time - start_time)
    set_network_namespace(namespace)
    key_count = sum(entry["kind"] == "key" for entry in sender.get_feed(sender_sequence))
    print(
        f"{len(changes)} changes, {key_count} keys, {byte_count} bytes to the recipient "
        f"in {end_time - start_time:.0f} s"
    )
    print(
        f"members used {core_count:.1f} cores; the recipient waited for a core "
        f"{queue_share:.0%} of the time"
    )
    all_delays = [delays.get(text, end_time - send_time) for text, send_time in send_times.items()]
    late_count = sum(delay > DELIVERY_DEADLINE_S for delay in all_delays)
    return late_count == 0, (
        f"expected all {len(send_times)} messages within {DELIVERY_DEADLINE_S} s, got "
        f"{late_count} late ones, "
        f"{len(send_times) - len(delays)} of them missing, and a maximum delay of "
        f"{max(all_delays):.1f} s"
    )


run_scenario(run)
