"""The promises about pending and binding removals and revocations."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from check.history import Change, History
from check.latency import FAULT_MARGIN_S, MAX_DELIVERY_S, Reachability, find_longest_gap


@dataclass(frozen=True)
class Exclusion:
    change: Change
    # When its device first did not list it as pending.
    binding_time: float


def list_exclusions(history: History) -> Iterator[Exclusion]:
    """Yield each removal and revocation whose request has returned."""
    for change in history.changes.values():
        if change.line["action"] in ("remove", "revoke") and change.end_time < inf:
            target = history.devices[change.line["target"]]
            target_id = target.user_id if change.line["action"] == "remove" else target.device_id
            times = (
                line["time"]
                for line in history.lines["pending"]
                if line["device"] == change.line["device"]
                and line["start"] > change.end_time
                and target_id not in line["target_ids"]
            )
            yield Exclusion(change, next(times, inf))


def measure_exclusions(history: History) -> Iterator[tuple[Change, tuple[float, float]]]:
    """Yield each exclusion, and the longest interval in which it was pending beside a quorum."""
    reachability = Reachability(history)
    for exclusion in list_exclusions(history):
        device = history.devices[exclusion.change.line["device"]]
        excused = reachability.list_outages(device) + reachability.list_quorum_outages(device)
        end = min(exclusion.binding_time, history.end_time)
        yield (
            exclusion.change,
            find_longest_gap(exclusion.change.end_time, end, excused),
        )


def check_quorum(history: History) -> Iterator[str]:
    """An exclusion becomes binding where a quorum is reachable, and nowhere else."""
    for change, (start, end) in measure_exclusions(history):
        # The documentation gives no limit, so the check uses that for delivery.
        if end - start > MAX_DELIVERY_S:
            yield (
                f"change {change.line['change_id']} of {change.line['device']} "
                f"stayed pending for {end - start:.1f} s from {start:.1f}"
            )
    reachability = Reachability(history)
    for exclusion in list_exclusions(history):
        line = exclusion.change.line
        for start, end in reachability.list_quorum_outages(history.devices[line["device"]]):
            if (
                start + FAULT_MARGIN_S
                < line["time"]
                < exclusion.binding_time
                < end - FAULT_MARGIN_S
            ):
                yield f"{line['action']} at {line['time']:.1f} is binding without a quorum"


def check_binding(history: History) -> Iterator[str]:
    """Without `sealed_unsynced`, a message obeys what was binding 10 s or one restart earlier."""
    removal_ids = {change.line["change_id"]: item for item, change in history.membership_changes}
    readers: dict[str, set[str]] = defaultdict(set)
    for line in history.lines["feed"]:
        if line["entry"]["change"] == "applied":
            readers[line["entry"]["event_id"]].add(line["device"])
    sealed = {line["event_id"]: line for line in history.lines["operation"] if line["event_id"]}
    sends = [
        (event_id, history.sends_by_operation[line["operation_id"]].line)
        for event_id, line in sealed.items()
        if not line.get("sealed_unsynced") and event_id in history.events
    ]
    reachability = Reachability(history)
    for exclusion in list_exclusions(history):
        change, binding_time = exclusion.change.line, exclusion.binding_time
        deadlines = {
            name: min(
                [binding_time + MAX_DELIVERY_S]
                + [end for start, end in reachability.list_stops(device) if start > binding_time]
            )
            for name, device in history.devices.items()
        }
        removal_id = removal_ids.get(change["change_id"])
        for event_id, send in sends:
            if send["time"] <= deadlines[send["device"]]:
                continue
            if change["action"] == "revoke":
                is_missed = change["target"] in readers[event_id]
            else:
                is_in_group = send["group_id"] == change["group_id"]
                is_missed = is_in_group and removal_id not in history.get_key_past(event_id)
            if is_missed:
                yield (
                    f"{send['device']} at {send['time']:.1f} sealed {event_id} for "
                    f"{change['target']}, whose exclusion was binding at {binding_time:.1f}"
                )


def check_hold(history: History) -> Iterator[str]:
    """A group that holds its drafts seals none without a sync, and so none without a quorum."""
    reachability = Reachability(history)
    # Full relays still form a read quorum.
    full_intervals = {(it["time"], it["end"]) for it in history.lines["fault"] if it.get("is_full")}
    for line in history.lines["operation"]:
        send = history.sends_by_operation[line["operation_id"]].line
        if not line["event_id"] or not history.get_group(send["group_id"]).holds_drafts:
            continue
        if line.get("sealed_unsynced"):
            yield f"{line['device']} sealed {line['event_id']} unsynced in a group that holds"
        outages = reachability.list_quorum_outages(history.devices[line["device"]])
        for start, end in set(outages) - full_intervals:
            # Evidence from before the outage stays valid for less than the ten seconds.
            if start + MAX_DELIVERY_S < send["time"] <= line["time"] < end - FAULT_MARGIN_S:
                yield f"{line['device']} sealed {line['event_id']} without a quorum"


def check_marks(history: History) -> Iterator[str]:
    """A message that was saved before its author's exclusion was requested ends unmarked."""
    marked_ids = {
        message["event_id"]
        for snapshot in history.list_snapshots("settled")
        for group in snapshot["groups"].values()
        for message in group["messages"]
        if message["after_removal"]
    }
    for event_id in sorted(marked_ids & history.sends_by_event.keys()):
        send = history.sends_by_event[event_id]
        author, past = history.get_sender(send), history.get_key_past(event_id)
        endings = history.list_changes("revoke", author) + [
            change
            for item, change in history.membership_changes
            if change in history.list_changes("remove", author)
            and change.line["group_id"] == send.line["group_id"]
            and item not in past
        ]
        if send.saved_time < min((change.line["time"] for change in endings), default=inf):
            yield f"{event_id} of {author.name} is marked, but was saved at {send.saved_time:.1f}"
