"""Checks records against every rule and prints the result."""

import gc
from bisect import bisect
from collections import Counter
from math import inf
from pathlib import Path

from check.history import History
from check.latency import Interval, measure_deliveries, measure_saves
from check.population import load_population
from check.quorum_rules import measure_exclusions
from check.record import Json, read_records
from check.rules import RULES, attribute_absences, is_lookup_promised

MAX_PRINTED_VIOLATIONS = 5


def print_waits(label: str, waits_s: list[float]) -> None:
    # A wait that was excused throughout would only lower the percentiles.
    waits = sorted(wait_s for wait_s in waits_s if wait_s > 0)
    if waits:
        median, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
        print(f"{label}: {len(waits)}, p50 {median:.2f} s, p99 {p99:.2f} s, max {waits[-1]:.2f} s")


def print_absences(history: History) -> None:
    reasons = Counter(
        reason or "no reason (a violation)"
        for snapshot in history.list_snapshots("audit", "settled")
        for _, reason in attribute_absences(history, snapshot)
    )
    for reason, count in reasons.most_common():
        print(f"saved and absent from a device: {count}, {reason}")


def print_faults(history: History, waits: dict[str, list[Interval]]) -> None:
    """Print the longest waits and the highest load from the start of each fault to the next one.

    A wait counts where it ends. `cpu` and `io` are the share of a second in which some process of
    the machine has waited for that resource, and `lag` is the recorder's own delay in seconds.
    """
    faults: list[Json] = [{"time": 0, "description": "before the first fault"}]
    for fault in history.lines["fault"]:
        # Several hosts inject the faults of their devices at the same time.
        if fault["description"] != faults[-1]["description"]:
            faults.append(fault)
    starts = [fault["time"] for fault in faults]
    samples = {label: [(end, end - start) for start, end in it] for label, it in waits.items()}
    for label, field in (("cpu", "cpu"), ("io", "io"), ("lag", "lag_s")):
        samples[label] = [(line["time"], line[field]) for line in history.lines["machine"]]
    rows = [dict.fromkeys(samples, 0.0) for _ in faults]
    for label, pairs in samples.items():
        for time, value in pairs:
            row = rows[bisect(starts, time) - 1]
            row[label] = max(row[label], value)
    print(f"{'maximum from':>12} {'':38}", *(f"{label:>10}" for label in samples))
    for fault, row in zip(faults, rows, strict=True):
        values = (f"{value:10.2f}" for value in row.values())
        print(f"{fault['time']:12.1f} {fault['description']:38}", *values)


def print_summary(history: History) -> None:
    saved_count = sum(send.saved_time < inf for send in history.sends.values())
    print(f"devices: {len(history.devices)}, faults: {len(history.lines['fault'])}")
    print(f"sends: {len(history.sends)}, saved: {saved_count}")
    unsynced = {it["event_id"] for it in history.lines["operation"] if it.get("sealed_unsynced")}
    erased = {item for line in history.lines["export"] for item in line["omitted_ids"]}
    print(f"sealed unsynced: {len(unsynced)}, erased on some device: {len(erased)}")
    missing = [it for it in history.lines["shown"] if it["message"].get("is_content_missing")]
    print(f"reads of an erased message whose retraction was undone: {len(missing)}")
    print("changes:", dict(Counter(change.line["action"] for change in history.changes.values())))
    print("events:", dict(Counter(entry["kind"] for entry in history.events.values())))
    print("feed entries:", dict(Counter(line["entry"]["change"] for line in history.lines["feed"])))
    crash_count = sum(bool(line["operations"]) for line in history.lines["recovery"])
    print(f"stores read after a crash: {crash_count}, rollbacks: {len(history.lines['rollback'])}")
    for label, is_promised in (("with", True), ("without", False)):
        lines = history.lines["admission"]
        lines = [line for line in lines if is_lookup_promised(history, line) == is_promised]
        admitted_count = sum(bool(line["revoked_kinds"]) for line in lines)
        print(f"outdated contacts {label} the promise: {len(lines)}, admitted: {admitted_count}")
    print_absences(history)
    waits = {
        "saves": [wait for _, wait in measure_saves(history)],
        "deliveries": [delivery.wait for delivery in measure_deliveries(history)],
        "exclusions": [wait for _, wait in measure_exclusions(history)],
    }
    for label, intervals in waits.items():
        print_waits(label, [end - start for start, end in intervals])
    print_faults(history, waits)


def verify_records(directory: Path, record_paths: list[Path]) -> bool:
    """Return whether the records satisfy every rule."""
    # Collections would repeatedly traverse millions of lines, none of which is garbage.
    gc.disable()
    history = History(load_population(directory), read_records(record_paths))
    print_summary(history)
    is_clean = True
    for name, rule in RULES.items():
        violations = list(dict.fromkeys(rule(history)))
        is_clean &= not violations
        print(f"{name}: {f'{len(violations)} violations' if violations else 'ok'}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    {violation}")
    return is_clean
