"""Enroll many people through one link, check the result, and print the rate.

Usage: python3 -m check.enrollment target/release/hoska [--people 300] [--rate 100] [--automatic]

Every person is a `hoska device` process. Their stores are created first, which needs no connection.
"""

import argparse
import json
import multiprocessing
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from pathlib import Path

from check.client import Client, UnreachableError, run_command, run_device, wait_until
from check.local import start_relays
from check.record import Json

TIMEOUT_S = 120
BASELINE_S = 5
SEND_INTERVAL_S = 0.02
APPROVAL_INTERVAL_S = 0.25


class LatencyProbe:
    """Sends from one existing member of a group to another."""

    def __init__(self, sender: Client, receiver: Client, group_id: str) -> None:
        self._sender, self._receiver, self._group_id = sender, receiver, group_id
        self._send_times: dict[str, float] = {}
        self._arrival_times: dict[str, float] = {}
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._send_messages, daemon=True)
        threading.Thread(target=self._record_arrivals, daemon=True).start()
        self._thread.start()

    def _send_messages(self) -> None:
        while not self._stop.wait(SEND_INTERVAL_S):
            start = time.monotonic()
            self._send_times[send_message(self._sender, self._group_id, "Probe")] = start

    def _record_arrivals(self) -> None:
        with suppress(UnreachableError):
            for entry in self._receiver.follow_feed(0):
                self._arrival_times.setdefault(entry["event_id"], time.monotonic())

    def measure_latencies(self, start: float, end: float) -> Json:
        """Stop, and return the latencies of the messages sent before and during the enrollment."""
        self._stop.set()
        self._thread.join()
        event_ids = {it: wait_until_saved(self._sender, it) for it in self._send_times}
        if not wait_until(lambda: self._arrival_times.keys() >= {*event_ids.values()}, TIMEOUT_S):
            raise RuntimeError("a message between existing members has not arrived")
        periods: dict[str, list[float]] = {"before": [], "during": []}
        for operation_id, send_time in self._send_times.items():
            if send_time < end:
                latency = self._arrival_times[event_ids[operation_id]] - send_time
                periods["before" if send_time < start else "during"].append(latency)
        return {name: summarize_durations(values) for name, values in periods.items()}


def run_probe(sender: Client, receiver: Client, group_id: str, connection: Connection) -> None:
    """Run in a process of its own, whose interpreter lock the applicants' threads do not hold."""
    probe = LatencyProbe(sender, receiver, group_id)
    connection.send(probe.measure_latencies(*connection.recv()))


def start_probe(sender: Client, receiver: Client, group_id: str) -> Connection:
    """Call it while all other threads are idle. The child takes over the clients' connections."""
    own_end, other_end = multiprocessing.Pipe()
    arguments = (sender, receiver, group_id, other_end)
    context = multiprocessing.get_context("fork")
    context.Process(target=run_probe, args=arguments, daemon=True).start()
    return own_end


def summarize_durations(durations: list[float]) -> Json:
    cuts = statistics.quantiles(durations, n=100, method="inclusive")
    values = {"p50_ms": cuts[49], "p99_ms": cuts[98], "max_ms": max(durations)}
    return {"count": len(durations), **{name: round(1000 * it) for name, it in values.items()}}


def send_message(client: Client, group_id: str, text: str) -> str:
    response = client.request_json("POST", f"/v1/groups/{group_id}/messages", {"text": text})
    return str(response["operation_id"])


def wait_until_saved(client: Client, operation_id: str) -> str:
    """Return the event ID of the message."""
    path = f"/v1/operations/{operation_id}"
    if not wait_until(lambda: client.get_json(path)["state"] == "saved", TIMEOUT_S):
        raise RuntimeError(f"operation {operation_id} is not saved: {client.get_json(path)}")
    return str(client.get_json(path)["event_id"])


def wait_until_member(client: Client, group_id: str) -> None:
    for entry in client.follow_feed(0):
        if entry["kind"] == "key" and entry["group_id"] == group_id:
            groups = client.get_json("/v1/groups")["groups"]
            if any(group["is_member"] for group in groups if group["group_id"] == group_id):
                return


def approve_requests(coordinator: Client, link_id: str, count: int) -> None:
    """Approve whatever is pending, as an admin who clicks Tick all and Approve again and again."""
    path, deadline = f"/v1/enrollment/links/{link_id}", time.monotonic() + TIMEOUT_S
    while count > 0 and time.monotonic() < deadline:
        time.sleep(APPROVAL_INTERVAL_S)
        requests = coordinator.get_json(f"{path}/requests")["requests"]
        device_ids = [it["device_id"] for it in requests if it["state"] == "pending"]
        coordinator.request_json("POST", f"{path}/approve", {"device_ids": device_ids})
        count -= len(device_ids)


def enroll_people(options: argparse.Namespace, directory: Path, stack: ExitStack) -> Json:
    binary, count = options.binary, options.people
    network_file, _ = start_relays(binary, directory / "relays", stack)

    def create_store(name: str, *source: object) -> Path:
        run_command(binary, "init", "--data-dir", directory / name, "--name", name, *source)
        return directory / name

    def create_group(creator: Client, name: str, members: list[Client]) -> str:
        body = {"name": name, "contacts": [it.get_json("/v1/me")["contact"] for it in members]}
        group_id = str(creator.request_json("POST", "/v1/groups", body)["group_id"])
        for member in members:
            wait_until_member(member, group_id)
        return group_id

    coordinator, *users = (
        stack.enter_context(run_device(binary, create_store(name, "--network", network_file)))
        for name in ("coordinator", "member-1", "member-2", "bystander-1", "bystander-2")
    )
    # They share only the machine with the applicants, which shows how much of a delay it causes.
    control_file, _ = start_relays(binary, directory / "control-relays", stack)
    controls = [
        stack.enter_context(run_device(binary, create_store(name, "--network", control_file)))
        for name in ("control-1", "control-2")
    ]
    control_id = create_group(controls[0], "Control", controls[1:])
    team_id = create_group(coordinator, "Team", users[:2])
    other_id = create_group(users[2], "Other", users[3:])
    settings = {"group_ids": [team_id], "max_uses": count}
    settings["approves_automatically"] = options.automatic
    link = coordinator.request_json("POST", "/v1/enrollment/links", settings)
    pool = stack.enter_context(ThreadPoolExecutor(count + 1))
    # The devices end before the pool waits for the threads that read their feeds.
    devices = stack.enter_context(ExitStack())
    names = (f"person-{index}" for index in range(count))
    stores = list(pool.map(lambda name: create_store(name, "--enroll", link["link"]), names))

    probes = {
        "team": start_probe(users[0], users[1], team_id),
        "other_group": start_probe(users[2], users[3], other_id),
        "other_network": start_probe(controls[0], controls[1], control_id),
    }
    start = time.monotonic() + BASELINE_S

    def enroll_person(index: int) -> tuple[Client, float]:
        time.sleep(start + index / options.rate - time.monotonic())
        client = devices.enter_context(run_device(binary, stores[index]))
        wait_until_member(client, team_id)
        if not wait_until(lambda: not client.get_json("/v1/enrollment")["is_applicant"], TIMEOUT_S):
            raise RuntimeError(f"{stores[index]} has no credential of its own")
        return client, time.monotonic()

    results = pool.map(enroll_person, range(count), timeout=TIMEOUT_S + count / options.rate)
    if not options.automatic:
        approve_requests(coordinator, link["link_id"], count)
    people, join_times = zip(*results, strict=True)
    end = max(join_times)
    for probe in probes.values():
        probe.send((start, end))
    latencies = {name: probe.recv() for name, probe in probes.items()}

    def save_greeting(client: Client) -> str:
        return wait_until_saved(client, send_message(client, team_id, "Hello"))

    event_ids = set(pool.map(save_greeting, people))
    for reader in (coordinator, people[0], people[-1]):

        def has_all_greetings(reader: Client = reader) -> bool:
            return {it["event_id"] for it in reader.list_messages(team_id)} >= event_ids

        member_count = len(reader.get_json(f"/v1/groups/{team_id}")["members"])
        if member_count != count + 3 or not wait_until(has_all_greetings, TIMEOUT_S):
            raise RuntimeError(f"a device with {member_count} members lacks a member or a greeting")
    delays = [join_time - start - it / options.rate for it, join_time in enumerate(join_times)]
    return {
        "people": count,
        "seconds": round(end - start, 2),
        "people_per_second": round(count / (end - start), 1),
        "start_to_member": summarize_durations(delays),
        "grant_count": sum(it["kind"] == "membership" for it in coordinator.list_feed()),
        **latencies,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--people", type=int, default=300)
    parser.add_argument("--rate", type=float, default=100, help="devices started per second")
    parser.add_argument("--automatic", action="store_true", help="let the link approve")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="hoska-enroll-") as directory, ExitStack() as stack:
        print(json.dumps(enroll_people(options, Path(directory), stack)))


if __name__ == "__main__":
    main()
