"""Measures how long each delivery and each save waited while nothing excused it."""

from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from check.history import Change, History, Send
from check.population import Device
from check.record import Json

Interval = tuple[float, float]

MAX_DELIVERY_S = 10.0
# A fault takes effect and ends some time within the command that injects or undoes it.
FAULT_MARGIN_S = 1.0


@dataclass(frozen=True, order=True)
class Application:
    time: float
    sequence: int


@dataclass(frozen=True)
class Delivery:
    send: Send
    recipient: Device
    # The longest interval between the send and the delivery in which it was possible.
    wait: Interval

    @property
    def wait_s(self) -> float:
        return self.wait[1] - self.wait[0]


def find_longest_gap(start: float, end: float, excused: list[Interval]) -> Interval:
    """Return the longest interval within [start, end] that overlaps none of `excused`."""
    gaps = [(start, start)]
    for excused_start, excused_end in [*sorted(excused), (end, end)]:
        if start < min(excused_start, end):
            gaps.append((start, min(excused_start, end)))
        start = max(start, excused_end)
    return max(gaps, key=lambda gap: gap[1] - gap[0])


def truncate_intervals(intervals: list[Interval], limit: float) -> list[Interval]:
    return [(start, min(end, limit)) for start, end in intervals if start < limit]


class Reachability:
    """When devices were stopped, paused, without a relay, or partitioned from each other."""

    def __init__(self, history: History) -> None:
        self._outages: dict[str, list[Interval]] = {name: [(0, inf)] for name in history.devices}
        self._partitions: dict[tuple[int, int], list[Interval]] = defaultdict(list)
        self._sides: dict[int, list[tuple[Interval, int]]] = defaultdict(list)
        for line in sorted(history.lines["up"] + history.lines["down"], key=lambda x: x["time"]):
            outages = self._outages[line["device"]]
            is_down = outages[-1][1] == inf
            if line["type"] == "up" and is_down:
                outages[-1] = (outages[-1][0], line["time"])
            elif line["type"] == "down" and not is_down:
                outages.append((line["time"], inf))
        self._holding_ids = {it.group_id for it in history.population.groups if it.holds_drafts}
        self._stops = {name: list(outages) for name, outages in self._outages.items()}
        self._quorum_outages: dict[int, list[Interval]] = defaultdict(list)
        for fault in history.lines["fault"]:
            interval = (fault["time"], fault["end"])
            sides = fault.get("sides", [])
            for side in sides:
                for host in side["hosts"]:
                    self._sides[host].append((interval, side["relay_count"]))
                    if side["relay_count"] < 2 or side.get("lacks_quorum"):
                        self._quorum_outages[host].append(interval)
                for device in history.population.devices:
                    if side["relay_count"] == 0 and device.host in side["hosts"]:
                        self._outages[device.name].append(interval)
                other_hosts = [host for other in sides if other != side for host in other["hosts"]]
                for pair in [(host, other) for host in side["hosts"] for other in other_hosts]:
                    self._partitions[pair].append(interval)

    def list_outages(self, device: Device) -> list[Interval]:
        return self._outages[device.name]

    def list_stops(self, device: Device) -> list[Interval]:
        """Return when the process of `device` was stopped or paused."""
        return self._stops[device.name]

    def list_quorum_outages(self, device: Device) -> list[Interval]:
        return self._quorum_outages[device.host]

    def list_holds(self, device: Device, group_id: str) -> list[Interval]:
        """Return when the group's setting keeps the drafts and additions of `device` queued."""
        return self.list_quorum_outages(device) if group_id in self._holding_ids else []

    def list_partitions(self, source: Device, recipient: Device) -> list[Interval]:
        return self._partitions[source.host, recipient.host]

    def list_relay_outages(self, device: Device, max_relay_count: float = inf) -> list[Interval]:
        """Return when `device` reached only some of the relays, and at most `max_relay_count`."""
        return [
            interval for interval, count in self._sides[device.host] if count <= max_relay_count
        ]


def list_joining_excuses(
    history: History, reachability: Reachability, issuer: Device, device: Device
) -> list[Interval]:
    """Until `device` is in a group, only `issuer` may have its link or its credential."""
    times = (
        line["time"]
        for line in history.lines_by_device[device.name]
        if line["type"] == "feed" and line["entry"]["kind"] == "create"
    )
    unreachable = reachability.list_outages(issuer) + reachability.list_partitions(issuer, device)
    return truncate_intervals(unreachable, next(times, inf))


def list_link_excuses(
    history: History, reachability: Reachability, spare: Device
) -> list[Interval]:
    """A spare device is owed nothing before its link can reach it, or after its revocation."""
    links = [change for change in history.list_changes("link", spare) if change.end_time < inf]
    if not links:
        return [(0, inf)]
    linker = history.devices[links[0].line["device"]]
    revocations = [(change.line["time"], inf) for change in history.list_changes("revoke", spare)]
    joining = list_joining_excuses(history, reachability, linker, spare)
    return [(0, links[0].end_time), *joining, *revocations]


def index_applications(history: History) -> dict[tuple[str, str], list[Application]]:
    """Return, by device and event ID, when the feed stream or the status first had the event.

    An event has a further application for each rollback that removed it.
    """
    lines = history.lines["feed"] + history.lines["progress"] + history.lines["rollback"]
    progress_lines: dict[str, deque[Json]] = defaultdict(deque)
    applications: dict[tuple[str, str], list[Application]] = defaultdict(list)
    for line in sorted(lines, key=lambda line: line["time"]):
        ahead = progress_lines[line["device"]]
        if line["type"] == "progress":
            ahead.append(line)
        elif line["type"] == "rollback":
            ahead.clear()
        elif line["entry"]["change"] == "applied":
            while ahead and ahead[0]["sequence"] < line["entry"]["sequence"]:
                ahead.popleft()
            time = (ahead[0] if ahead else line)["time"]
            application = Application(time, line["entry"]["sequence"])
            applications[line["device"], line["entry"]["event_id"]].append(application)
    return applications


def list_absences(
    applications: list[Application], rollbacks: list[Json], end_time: float
) -> Iterator[Interval]:
    """Yield the interval from each rollback that removed an event to its next application."""
    for rollback in rollbacks:
        earlier = [item for item in applications if item.time <= rollback["time"]]
        if earlier and earlier[-1].sequence > rollback["sequence"]:
            later = applications[len(earlier) :]
            yield rollback["time"], later[0].time if later else end_time


def measure_deliveries(history: History) -> Iterator[Delivery]:
    reachability = Reachability(history)
    applications_by_event = index_applications(history)
    end_time = history.end_time

    for recipient in history.population.devices:
        recipient_excuses = list(reachability.list_outages(recipient))
        if recipient.role == "spare":
            recipient_excuses += list_link_excuses(history, reachability, recipient)
        if recipient.role == "applicant":
            admin = history.devices[history.population.get_link(recipient).admin]
            recipient_excuses += list_joining_excuses(history, reachability, admin, recipient)
        rollbacks = [line for line in history.lines["rollback"] if line["device"] == recipient.name]
        removals = {
            event_id: change.line
            for event_id, change in history.membership_changes
            if (change.line["action"], change.line["target"]) == ("remove", recipient.name)
        }
        for send in history.sends.values():
            event_ids = [item for item in send.event_ids if history.is_entitled(recipient, item)]
            if not event_ids or (send.is_rolled_back and send.saved_time == inf):
                continue
            sender = history.devices[send.line["device"]]
            # Once the message is saved, its delivery does not depend on the sender.
            holds = reachability.list_holds(sender, send.line["group_id"])
            excused = truncate_intervals(reachability.list_outages(sender) + holds, send.saved_time)
            excused += recipient_excuses + reachability.list_partitions(sender, recipient)
            past = history.get_key_past(event_ids[0])
            excused += [
                (line["time"], inf)
                for event_id, line in removals.items()
                if line["group_id"] == send.line["group_id"] and event_id not in past
            ]
            applications = sorted(
                item for x in event_ids for item in applications_by_event[recipient.name, x]
            )
            apply_time = applications[0].time if applications else end_time
            wait = find_longest_gap(send.line["time"], apply_time, excused)
            yield Delivery(send, recipient, wait)
            for start, end in list_absences(applications, rollbacks, end_time):
                # The relays that store an old message may all be on another side.
                unreachable = excused + reachability.list_relay_outages(recipient)
                yield Delivery(send, recipient, find_longest_gap(start, end, unreachable))


def measure_saves(history: History) -> Iterator[tuple[Send, Interval]]:
    """Yield each saved send of a permanent member, and its longest wait with two relays."""
    reachability = Reachability(history)
    for send in history.sends.values():
        sender = history.devices[send.line["device"]]
        if sender.is_permanent and send.saved_time < inf:
            # A reply also needs its thread, which only relays on another side may store.
            excused = reachability.list_relay_outages(sender, inf if send.line["parent"] else 1)
            excused += reachability.list_outages(sender)
            excused += reachability.list_holds(sender, send.line["group_id"])
            yield send, find_longest_gap(send.line["time"], send.saved_time, excused)


def measure_changes(history: History) -> Iterator[tuple[Change, float]]:
    """Yield each membership change, and its longest wait for its event with two relays."""
    reachability = Reachability(history)
    applications = index_applications(history)
    for event_id, change in history.membership_changes:
        if change.line["type"] == "application":
            continue
        admin = history.devices[change.line["device"]]
        excused = reachability.list_relay_outages(admin, 1) + reachability.list_outages(admin)
        if change.line["action"] == "add":
            excused += reachability.list_holds(admin, change.line["group_id"])
        seal_time = applications[admin.name, event_id][0].time
        start, end = find_longest_gap(change.line["time"], seal_time, excused)
        yield change, end - start
