"""Checks records against every rule and prints the result."""

import gc
from collections import Counter
from math import inf
from pathlib import Path

from check.history import History
from check.latency import measure_deliveries, measure_saves
from check.population import load_population
from check.record import read_records
from check.rules import RULES, is_lookup_promised

MAX_PRINTED_VIOLATIONS = 5


def print_waits(label: str, waits_s: list[float]) -> None:
    # A wait that was excused throughout would only lower the percentiles.
    waits = sorted(wait_s for wait_s in waits_s if wait_s > 0)
    if waits:
        median, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
        print(f"{label}: {len(waits)}, p50 {median:.2f} s, p99 {p99:.2f} s, max {waits[-1]:.2f} s")


def print_summary(history: History) -> None:
    saved_count = sum(send.saved_time < inf for send in history.sends.values())
    print(f"devices: {len(history.devices)}, faults: {len(history.lines['fault'])}")
    print(f"sends: {len(history.sends)}, saved: {saved_count}")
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
    print_waits("saves", [wait_s for _, wait_s in measure_saves(history)])
    print_waits("deliveries", [delivery.wait_s for delivery in measure_deliveries(history)])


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
