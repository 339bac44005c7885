"""Measures how long each delivery waited while nothing excused it."""

from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from check.history import History, Send
from check.population import Device
from check.record import Json

Interval = tuple[float, float]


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
        for line in sorted(history.lines["up"] + history.lines["down"], key=lambda x: x["time"]):
            outages = self._outages[line["device"]]
            is_down = outages[-1][1] == inf
            if line["type"] == "up" and is_down:
                outages[-1] = (outages[-1][0], line["time"])
            elif line["type"] == "down" and not is_down:
                outages.append((line["time"], inf))
        for fault in history.lines["fault"]:
            interval = (fault["time"], fault["end"])
            sides = fault.get("sides", [])
            for side in sides:
                for device in history.population.devices:
                    if side["relay_count"] == 0 and device.host in side["hosts"]:
                        self._outages[device.name].append(interval)
                other_hosts = [host for other in sides if other != side for host in other["hosts"]]
                for pair in [(host, other) for host in side["hosts"] for other in other_hosts]:
                    self._partitions[pair].append(interval)

    def list_outages(self, device: Device) -> list[Interval]:
        return self._outages[device.name]

    def list_partitions(self, source: Device, recipient: Device) -> list[Interval]:
        return self._partitions[source.host, recipient.host]


def list_link_excuses(
    history: History, reachability: Reachability, spare: Device
) -> list[Interval]:
    """A spare device is owed nothing before its link can reach it, or after its revocation."""
    links = [change for change in history.list_changes("link", spare) if change.end_time < inf]
    if not links:
        return [(0, inf)]
    linker = history.devices[links[0].line["device"]]
    times = (
        line["time"]
        for line in history.lines["feed"]
        if line["device"] == spare.name and line["entry"]["kind"] == "create"
    )
    unreachable = reachability.list_outages(linker) + reachability.list_partitions(linker, spare)
    revocations = [(change.line["time"], inf) for change in history.list_changes("revoke", spare)]
    joining = truncate_intervals(unreachable, next(times, inf))
    return [(0, links[0].end_time), *joining, *revocations]


def compute_apply_times(history: History) -> dict[tuple[str, str], float]:
    """Return, by device and event ID, when the feed stream or the status first had the event."""
    lines = history.lines["feed"] + history.lines["progress"] + history.lines["rollback"]
    progress_lines: dict[str, deque[Json]] = defaultdict(deque)
    apply_times: dict[tuple[str, str], float] = {}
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
            apply_times.setdefault((line["device"], line["entry"]["event_id"]), time)
    return apply_times


def measure_deliveries(history: History) -> Iterator[Delivery]:
    reachability = Reachability(history)
    apply_times = compute_apply_times(history)
    end_time = max((line["time"] for lines in history.lines.values() for line in lines), default=0)

    for recipient in history.population.devices:
        recipient_excuses = list(reachability.list_outages(recipient))
        if recipient.role == "spare":
            recipient_excuses += list_link_excuses(history, reachability, recipient)
        removals = {
            event_id: change.line
            for event_id, change in history.membership_changes.items()
            if (change.line["action"], change.line["target"]) == ("remove", recipient.name)
        }
        for send in history.sends.values():
            event_ids = [item for item in send.event_ids if history.is_entitled(recipient, item)]
            if not event_ids or (send.is_rolled_back and send.saved_time == inf):
                continue
            sender = history.devices[send.line["device"]]
            # Once the message is saved, its delivery does not depend on the sender.
            excused = truncate_intervals(reachability.list_outages(sender), send.saved_time)
            excused += recipient_excuses + reachability.list_partitions(sender, recipient)
            past = history.get_key_past(event_ids[0])
            excused += [
                (line["time"], inf)
                for event_id, line in removals.items()
                if line["group_id"] == send.line["group_id"] and event_id not in past
            ]
            apply_time = min(apply_times.get((recipient.name, x), end_time) for x in event_ids)
            wait = find_longest_gap(send.line["time"], apply_time, excused)
            yield Delivery(send, recipient, wait)
