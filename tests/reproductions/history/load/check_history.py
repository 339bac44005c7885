#!/usr/bin/env python3
"""Checks a record of record_history.py. `--corrupt` shows that each rule fails on a corrupted copy
of the record.
"""

import argparse
import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

ENDINGS, CONTROL_KINDS = ("remove", "leave"), ("create", "membership", "key")
DEADLINE_S = 10
MAX_IDLE_BYTES_PER_S = 500
RULES = {}


def register_rule(promises):
    def register(function):
        RULES[function.__name__.removeprefix("check_")] = (promises, function)
        return function

    return register


class History:
    """Indexes a record. Causal pasts of control events are bit sets over the union of all feeds."""

    def __init__(self, record):
        self.record, self.stores, self.user_ids = record, record["stores"], record["user_ids"]
        self.sends = {send["marker"]: send for send in record["sends"]}
        self.final_stores = [store for store in self.stores if "snapshot" in store]
        self.statistics, self.events, self.messages, self.first_applied = Counter(), {}, {}, {}
        self.applied = defaultdict(dict)
        for store in self.stores:
            store["name"], store["user_id"] = (
                f"{store['device']}#{store['index']}",
                self.user_ids[store["user"]],
            )
            for entry in store["feed"]:
                if entry["change"] == "applied":
                    self.applied[store["index"]].setdefault(entry["event_id"], entry)
                    self.events.setdefault(entry["event_id"], entry)
                    self.first_applied[entry["event_id"]] = min(
                        entry["time"], self.first_applied.get(entry["event_id"], 1e18)
                    )
                    if entry.get("message"):
                        self.messages.setdefault(
                            entry["event_id"], entry["message"] | {"group_id": entry["group_id"]}
                        )
        self.bits = {
            i: 1 << n
            for n, i in enumerate(i for i, e in self.events.items() if e["kind"] in CONTROL_KINDS)
        }
        self.pasts, self.changes = {}, defaultdict(list)
        for event_id in self.bits:
            event = self.events[event_id]
            self.get_past(event_id)
            for change in (event.get("membership") or {}).get("changes", ()):
                self.changes[event["group_id"], change["user_id"], change["action"]].append(
                    event_id
                )
        self.ids_by_marker, self.early_replies = defaultdict(list), defaultdict(list)
        for event_id, message in self.messages.items():
            self.ids_by_marker[message["marker"]].append(event_id)
        sweep_times = [f["start"] for f in record["faults"] if f["kind"] == "relay-retention"]
        for _, event_id, saved_time in self.get_saved_sends():
            if event_id in self.events and saved_time < min(sweep_times, default=0):
                for parent_id in self.events[event_id]["dependencies"]:
                    self.early_replies[parent_id].append(event_id)
        self.was_dropped = {
            (group_id, user_id) for group_id, user_id, action in self.changes if action == "restore"
        }
        self.calls = [call for call in record["calls"] if call["status"] in (200, None)]
        # A concurrent revocation of the leaving device voids a leave (M16), so such a user has no
        # single expected state.
        revoking_users = {
            self.stores[c["store"]]["user_id"]
            for c in self.calls
            if c["action"] in ("revoke", "reset")
        }
        self.was_dropped |= {
            (group_id, user_id)
            for group_id, user_id, action in self.changes
            if action == "leave" and user_id in revoking_users
        }

    def get_past(self, event_id):
        if event_id not in self.pasts:
            past = self.bits.get(event_id, 0)
            for dependency in self.events[event_id]["dependencies"] if past else ():
                past |= self.get_past(dependency)
            self.pasts[event_id] = past
        return self.pasts[event_id]

    def get_key(self, event_id):
        return next((i for i in self.events[event_id]["dependencies"] if i in self.bits), None)

    def get_changes(self, group_id, user_id, *actions):
        return [i for action in actions for i in self.changes.get((group_id, user_id, action), ())]

    def get_entitlement(self, user_id, event_id):
        """Return "yes", "no", or "unknown" if concurrent changes decide."""
        group_id, key = self.events[event_id]["group_id"], self.get_key(event_id)
        if key is None:
            return "unknown"
        past = self.get_past(key)
        grants = [i for i in self.get_changes(group_id, user_id, "grant") if past & self.bits[i]]
        endings = [i for i in self.get_changes(group_id, user_id, *ENDINGS) if past & self.bits[i]]
        if all(any(self.pasts[e] & self.bits[g] for e in endings) for g in grants):
            return "unknown" if (group_id, user_id) in self.was_dropped else "no"
        grants = [
            g
            for g in grants
            if not self.get_changes(
                group_id, self.events[g]["membership"]["actor_user_id"], "leave"
            )
        ]
        return (
            "yes"
            if any(all(self.pasts[g] & self.bits[e] for e in endings) for g in grants)
            else "unknown"
        )

    def lacks_restoration(self, user_id, event_id):
        """Return whether a `restore` change of `user_id` is outside the past of `event_id`'s key.
        Of concurrent changes, each counts as the last.
        """
        past = self.get_past(self.get_key(event_id))
        restorations = self.get_changes(self.events[event_id]["group_id"], user_id, "restore")
        return any(not past & self.bits[i] for i in restorations)

    def get_saved_sends(self):
        for send in self.sends.values():
            if saved := next((state for state in send["states"] if state[1] == "saved"), None):
                yield send, saved[2], saved[0]

    def get_member_views(self):
        for store in self.final_stores:
            for group_id, group in store["snapshot"]["groups"].items():
                if group["membership"] == "member":
                    yield store, group_id, group

    def get_exclusion_times(self, store, group_id):
        """Return the start times of the calls that can exclude `store`'s user or device."""
        return [
            call["time"]
            for call in self.calls
            if (
                call["action"] in ENDINGS
                and call["group_id"] == group_id
                and call["target"] == store["user_id"]
            )
            or (
                call["action"] in ("revoke", "reset", "recover")
                and self.stores[call["store"]]["user"] == store["user"]
            )
        ]

    def get_revocations(self):
        """Return the successful revocations and resets, unless a later reset has kept their
        target, or an earlier one has excluded the revoking device.
        """
        resets = [call for call in self.calls if call["action"] == "reset"]
        return [
            call
            for call in self.calls
            if call["action"] in ("revoke", "reset")
            and call["status"]
            and not (call["action"] == "revoke" and self.is_excluded_by_reset(call, resets))
            and not any(
                r["end"] > call["time"] - 1 and call["target_device"] in self.list_kept_devices(r)
                for r in resets
            )
        ]

    def list_kept_devices(self, reset):
        return [*reset["kept"], self.stores[reset["store"]]["device_id"]]

    def is_excluded_by_reset(self, call, resets):
        """Return whether the last reset of the caller's user before `call` has excluded the calling
        device. That reset discards whatever the device signs afterwards.
        """
        caller = self.stores[call["store"]]
        start = min(s["start"] for s in self.stores if s["device_id"] == caller["device_id"])
        earlier = [
            r
            for r in resets
            if self.stores[r["store"]]["user"] == caller["user"]
            and start < r["time"] < call["time"]
            and r["status"]
        ]
        return bool(earlier) and caller["device_id"] not in self.list_kept_devices(earlier[-1])

    def get_outages(self, store):
        """Return the intervals in which `store` could not exchange events with every relay."""
        intervals = [
            (f["start"], f["end"]) for f in self.record["faults"] if store["device"] in f["nodes"]
        ]
        return [*intervals, (0, store["start"]), (store.get("end", 1e18), 1e18)]

    def may_be_expired(self, send):
        """R12 lets relays delete what they stored before the retention period passed, except the
        current epoch and messages with a stored reply.
        """
        event_ids = self.ids_by_marker[send["marker"]]
        return self.precedes_expiry(send["time"]) and (
            not event_ids or any(map(self.is_unprotected, event_ids))
        )

    def precedes_expiry(self, instant):
        faults = self.record["faults"]
        return any(f["kind"] == "relay-retention" and instant < f["end"] for f in faults)

    def is_unprotected(self, event_id):
        """A sweep can run at any time after the clocks have advanced, so any key counts that is not
        in the past of the message's key. Only a reply that preceded the sweep protects its parent.
        """
        replies = self.early_replies[event_id]
        return self.has_later_key(event_id) and all(map(self.is_unprotected, replies))

    def has_later_key(self, event_id):
        past, group_id = self.get_past(self.get_key(event_id)), self.events[event_id]["group_id"]
        return any(
            self.events[i]["group_id"] == group_id and not past & bit
            for i, bit in self.bits.items()
            if self.events[i]["kind"] == "key"
        )

    def format_time(self, instant):
        return f"{instant - self.record['start']:.1f}"

    def describe_event(self, event_id):
        send = self.sends.get(self.messages.get(event_id, {}).get("marker"))
        origin = (
            (
                f" {send['marker']} by {self.stores[send['store']]['name']} at "
                f"{self.format_time(send['time'])}"
            )
            if send
            else ""
        )
        return f"{event_id[-8:]}{origin}"


def get_longest_gap(start, end, intervals):
    longest = (0, start)
    for interval_start, interval_end in [*sorted(intervals), (end, end)]:
        longest = max(longest, (min(interval_start, end) - start, start))
        start = max(start, interval_end)
    return longest


@register_rule("B3 B5 B11 C2 C13 A11")
def check_feed(history):
    for store in history.stores:
        settled, applied, markers, sequence = set(), set(), set(), 0
        for entry in store["feed"]:
            history.statistics["feed entries"] += 1
            event_id, change = entry["event_id"], entry["change"]
            if entry["sequence"] <= sequence:
                yield f"{store['name']} sequence {entry['sequence']} follows {sequence}"
            sequence = entry["sequence"]
            if change == "applied":
                if event_id in applied:
                    yield f"{store['name']} applied {event_id[-8:]} twice"
                if not settled.issuperset(entry["dependencies"]):
                    yield f"{store['name']} applied {event_id[-8:]} before a dependency"
                applied.add(event_id)
                if message := entry.get("message"):
                    if message["marker"] in markers:
                        yield (
                            f"{store['name']} has {history.describe_event(event_id)} twice "
                            "without is_duplicate"
                        )
                    markers.add(message["marker"])
            if change in ("applied", "opaque"):
                settled.add(event_id)


@register_rule("B4 C3 C9")
def check_validity(history):
    for store in history.stores:
        for entry in store["feed"]:
            if entry["change"] in ("rejected", "expired"):
                yield (
                    f"{store['name']} {entry['change']} {entry['kind']} "
                    f"{history.describe_event(entry['event_id'])}: {entry.get('reason')}"
                )


@register_rule("C4 A11 A12 A13 C11")
def check_append_only(history):
    for store in history.final_stores:
        final, status = (
            {tuple(row) for row in store["snapshot"]["feed"]},
            store["snapshot"]["status"],
        )
        streamed = {(e["sequence"], e["event_id"], e["change"]) for e in store["feed"]}
        last = max(final, default=(0,))[0]
        if difference := [
            row for row in streamed ^ final if row[0] <= last or row[0] <= status["sequence"]
        ]:
            yield (
                f"{store['name']} stream and final feed differ in {len(difference)} entries, "
                f"such as {min(difference)}"
            )
        states = {
            row[1]: row[2]
            for row in sorted(final)
            if row[2] != "flagged" and row[0] <= status["sequence"]
        }
        counts = Counter(states.values())
        if (
            any(status[state] != counts[state] for state in ("applied", "opaque", "rejected"))
            or status["pending"]
        ):
            yield f"{store['name']} status {status} differs from feed {dict(counts)}"


@register_rule("C5 S11")
def check_integrity(history):
    for store in history.stores:
        shown = [(e["group_id"], e["message"]) for e in store["feed"] if e.get("message")]
        shown += [
            (i, m)
            for i, group in store.get("snapshot", {}).get("groups", {}).items()
            for m in group["messages"]
        ]
        for group_id, message in shown:
            send = history.sends.get(message["marker"])
            sender = send and history.stores[send["store"]]
            expected = send and (
                send["group_id"],
                sender["user_id"],
                sender["device_id"],
                "file_hash" in send,
            )
            got = (
                group_id,
                message["author_user_id"],
                message["author_device_id"],
                bool(message["attachment"]),
            )
            if expected != got or any(
                send[key] != message[key] for key in ("text_hash", "parent", "urgent")
            ):
                yield (
                    f"{store['name']} shows {history.describe_event(message['event_id'])} "
                    "with other content"
                )


@register_rule("C1 C4 C6 A8 A9")
def check_operations(history):
    ranks, shown_markers = (
        {"queued": 0, "sealed": 1, "saved": 2, "failed": 2, "absent": 3},
        {m["marker"] for m in history.messages.values()},
    )
    for send in history.sends.values():
        store, states = history.stores[send["store"]], send["states"]
        label = f"{send['marker']} on {store['name']} at {history.format_time(send['time'])}"
        history.statistics[
            "sends " + (states[-1][1] if states else "refused" if "refusal" in send else "unknown")
        ] += 1
        if len(set(send.get("operation_ids", ()))) > 1:
            yield f"{label} has two operations for one idempotency key"
        for earlier, later in itertools.pairwise(states):
            # docs/api.md: a failed send is queued again if its sender's exclusion is void.
            if (
                earlier[1] == "failed"
                and not earlier[2]
                and later[1] != "absent"
                and history.get_exclusion_times(store, send["group_id"])
            ):
                history.statistics["failed sends that were queued again"] += 1
            elif ranks[later[1]] < ranks[earlier[1]] or (earlier[2] and earlier[2] != later[2]):
                yield f"{label} went from {earlier[1:3]} to {later[1:3]}"
        if any(state[1] == "saved" and len(set(state[3])) < 2 for state in states):
            yield f"{label} is saved with fewer than two relays"
        if states and states[-1][1] == "absent" and "cancellation" not in send:
            yield f"{label} has no operation"
        if send.get("failed_text_hash", send["text_hash"]) != send["text_hash"]:
            yield f"{label} failed and lost its text"
        is_unsent = (
            send.get("cancellation") == "done"
            or (states and states[-1][1] == "failed")
            or ("refusal" in send and "operation_ids" not in send and "was_unknown" not in send)
        )
        if is_unsent and send["marker"] in shown_markers:
            yield f"{label} was cancelled, refused or failed, and is shown"
        failures = [state for state in states if state[1] == "failed"]
        is_closed = all(
            "closed" in (failure[4] or "")
            and any(
                call["action"] == "close"
                and call["group_id"] == send["group_id"]
                and call["time"] < failure[0]
                for call in history.calls
            )
            for failure in failures
        )
        if (
            "failed_text_hash" in send
            and not is_closed
            and not history.get_exclusion_times(store, send["group_id"])
        ):
            yield f"{label} failed without an exclusion: {failures[0][4]}"


@register_rule("C6 A13 S16 M4 M19 M23 B13")
def check_quiescence(history):
    for store in history.final_stores:
        snapshot = store["snapshot"]
        is_live = snapshot["identity"]["user_id"] and not snapshot["identity"]["is_revoked"]
        for group_id, group in snapshot["groups"].items():
            label = f"{store['name']} in {group_id[:6]} ({group['membership']})"
            open_operations = [o for o in group["operations"] if o["state"] != "failed"]
            if open_operations and group["membership"] != "dropped":
                yield (
                    f"{label} has {len(open_operations)} unsaved sends: "
                    + str(
                        Counter((o["state"], o["error"], len(o["relays"])) for o in open_operations)
                    )
                )
            if (changes := [c for c in group["queued_changes"] if not c["error"]]) and group[
                "membership"
            ] != "dropped":
                yield f"{label} has queued changes {changes}"
            if group["membership"] == "device_pending" and is_live and not store.get("is_witness"):
                yield f"{label} is still pending"
            missing = [m for m in snapshot["missing"] if m["group_id"] == group_id]
            if missing and group["membership"] == "member":
                yield (
                    f"{label} waits for "
                    + str(
                        [
                            (
                                m["event_id"][-8:],
                                m["reason"],
                                m["waiting_count"],
                                m["request_count"],
                            )
                            for m in missing[:3]
                        ]
                    )
                )
        queued_count = sum(
            o["state"] == "queued"
            for group in snapshot["groups"].values()
            for o in group["operations"]
        )
        has_relays = not (store.get("is_witness") and history.record.get("survivors"))
        if has_relays and (
            snapshot["status"]["unsaved"] > queued_count or snapshot["status"]["unsaved_imports"]
        ):
            yield f"{store['name']} (live {bool(is_live)}) has unsaved events: {snapshot['status']}"


@register_rule("B1 B2 C1 M12 R1 R3 R10 S7")
def check_no_loss(history):
    saved = defaultdict(list)
    for send, event_id, _ in history.get_saved_sends():
        saved[send["group_id"]].append((send, event_id))
    readers = defaultdict(set)
    for store in history.stores:
        readers[store["user"]] |= {
            e["message"]["marker"] for e in store["feed"] if e.get("message")
        }
    for store, group_id, group in history.get_member_views():
        shown, lost = {message["marker"] for message in group["messages"]}, defaultdict(list)
        for send, event_id in saved[group_id]:
            survivors = history.record.get("survivors") if store.get("is_witness") else None
            if survivors and not any(
                relay.startswith(tuple(survivors)) for relay in send["states"][-1][3]
            ):
                continue
            history.statistics["final message checks"] += 1
            if send["marker"] not in shown and not history.may_be_expired(send):
                if send["marker"] in readers[store["user"]]:
                    lost["that a device of its user has"].append(event_id)
                elif (
                    event_id not in history.events
                    or history.get_entitlement(store["user_id"], event_id) == "yes"
                ):
                    lost["under a key that follows its grant"].append(event_id)
        lossy_faults = [
            f"{f['kind']} at {history.format_time(f['start'])}"
            for f in history.record["faults"]
            if store.get("is_witness")
            and history.record.get("survivors")
            and f["kind"] in ("relay-wipe", "relay-rollback", "relay-corrupt")
            and f["nodes"][0] in history.record.get("survivor_names", ())
        ]
        for reason, event_ids in lost.items():
            states = Counter(
                dict(row[1:] for row in store["snapshot"]["feed"]).get(i) for i in event_ids
            )
            yield (
                f"{store['name']}{' (witness)' * store.get('is_witness', 0)} in "
                f"{group_id[:6]} lacks {len(event_ids)} saved messages {reason}, states "
                f"{dict(states)}: {history.describe_event(event_ids[0])} .. "
                f"{history.describe_event(event_ids[-1])}"
                + f"; a survivor lost data: {lossy_faults}"
                * bool(lossy_faults)
            )


def list_missing_messages(history, store, group_id):
    """List the messages of `group_id` that any final store shows and that `store` may read and
    lacks.
    """
    shown = {m["marker"] for m in store["snapshot"]["groups"][group_id]["messages"]}
    views = (s["snapshot"]["groups"].get(group_id, {}) for s in history.final_stores)
    lacking = {
        m["marker"]: m["event_id"]
        for v in views
        for m in v.get("messages", ())
        if m["marker"] not in shown
    }
    # Entitlement belongs to the user, so what one of its devices has shown is due to the others.
    sibling_ids = {
        e["event_id"]
        for s in history.stores
        if s["user"] == store["user"]
        for e in s["feed"]
        if e.get("message")
    }
    known_ids = (i for i in lacking.values() if i in history.messages)
    return [
        i
        for i in known_ids
        if i in sibling_ids or history.get_entitlement(store["user_id"], i) == "yes"
    ]


@register_rule("B1 C2 C3 S7 S10 S16")
def check_agreement(history):
    """Attributes every message that some device shows and an entitled member lacks, saved or
    not.
    """
    for store, group_id, group in history.get_member_views():
        if store.get("is_witness") and history.record.get("survivors"):
            continue
        history.statistics["agreement checks"] += len(group["messages"])
        missing = list_missing_messages(history, store, group_id)
        lost = [
            i
            for i in missing
            if not history.may_be_expired(history.sends[history.messages[i]["marker"]])
        ]
        history.statistics["missing after retention"] += len(missing) - len(lost)
        if lost:
            states = dict(row[1:] for row in store["snapshot"]["feed"])
            yield (
                f"{store['name']} in {group_id[:6]} lacks {len(lost)} messages, states "
                f"{dict(Counter(states.get(i) for i in lost))}: "
                f"{history.describe_event(lost[0])}"
            )


@register_rule("B1 B2")
def check_former_members(history):
    """A live device of a former member has the entitled messages that were saved before any
    exclusion.
    """
    for store in (s for s in history.final_stores if not s["snapshot"]["identity"]["is_revoked"]):
        for group_id, group in store["snapshot"]["groups"].items():
            if group["membership"] not in ("removed", "dropped"):
                continue
            calls = [
                c
                for c in history.calls
                if c["action"] in ENDINGS
                and (c["group_id"], c["target"]) == (group_id, store["user_id"])
            ]
            end_time, shown = (
                min((c["time"] for c in calls), default=0),
                {m["marker"] for m in group["messages"]},
            )
            lost = []
            for send, event_id, saved_time in history.get_saved_sends():
                if (
                    send["group_id"] == group_id
                    and store["start"] < saved_time < end_time
                    and not history.may_be_expired(send)
                ) and (
                    event_id in history.events
                    and history.get_entitlement(store["user_id"], event_id) == "yes"
                ):
                    history.statistics["former member checks"] += 1
                    lost += [event_id] * (send["marker"] not in shown)
            if lost:
                states = dict(row[1:] for row in store["snapshot"]["feed"])
                yield (
                    f"{store['name']} ({store['origin']}) in {group_id[:6]} lacks {len(lost)} "
                    f"messages from before {history.format_time(end_time)}, states "
                    f"{dict(Counter(states.get(i) for i in lost))}: "
                    f"{history.describe_event(lost[0])}"
                )


@register_rule("R12 A23")
def check_missed_count(history):
    for store, group_id, group in history.get_member_views():
        if store.get("is_witness") and history.record.get("survivors"):
            continue
        missing = list_missing_messages(history, store, group_id)
        expired_count = sum(
            history.may_be_expired(history.sends[history.messages[i]["marker"]]) for i in missing
        )
        shown = {m["marker"] for m in group["messages"]}
        unknown_count = sum(
            m["group_id"] == group_id
            and m["marker"] not in shown
            and history.get_entitlement(store["user_id"], i) != "no"
            for i, m in history.messages.items()
        )
        if not expired_count <= group["missed_count"] <= unknown_count:
            yield (
                f"{store['name']} in {group_id[:6]} has missed_count {group['missed_count']}; "
                f"expected {expired_count} to {unknown_count}"
            )


@register_rule("S9 S10 B7")
def check_lan_deadline(history):
    """While relays are cut off, a message that one LAN peer shows reaches the other within 10 s."""
    links = {frozenset(link) for link in history.record.get("lan_links", ())}
    for island in (f for f in history.record["faults"] if f["kind"] == "island"):
        for source, target in itertools.permutations(history.stores, 2):
            if frozenset((source["device"], target["device"])) not in links:
                continue
            names, late = ([source["device"]], [target["device"]]), defaultdict(list)
            outages = [
                (f["start"], f["end"]) for f in history.record["faults"] if f["nodes"] in names
            ]
            outages += [
                i for s in (source, target) for i in ((0, s["start"]), (s.get("end", 1e18), 1e18))
            ]
            for entry in (
                e
                for e in source["feed"]
                if e.get("message") and island["start"] < e["time"] < island["end"] - DEADLINE_S
            ):
                event_id, group_id = entry["event_id"], entry["group_id"]
                if (
                    history.get_exclusion_times(target, group_id)
                    or history.get_entitlement(target["user_id"], event_id) != "yes"
                ):
                    continue
                history.statistics["LAN deliveries"] += 1
                end = min(
                    island["end"],
                    history.applied[target["index"]].get(event_id, {}).get("time", 1e18),
                )
                if get_longest_gap(entry["time"], end, outages)[0] > DEADLINE_S:
                    late[group_id].append(entry)
            for group_id, entries in late.items():
                reply_count = sum(bool(e["message"]["parent"]) for e in entries)
                yield (
                    f"{source['name']} to {target['name']} in {group_id[:6]}: {len(entries)} "
                    f"late, {reply_count} replies: "
                    f"{history.describe_event(entries[0]['event_id'])}"
                )


@register_rule("B1 M3")
def check_entitlement(history):
    for store in history.stores:
        leaked = [
            e["event_id"]
            for e in store["feed"]
            if e.get("message") and history.get_entitlement(store["user_id"], e["event_id"]) == "no"
        ]
        for group_id in {history.events[i]["group_id"] for i in leaked}:
            event_ids = [i for i in leaked if history.events[i]["group_id"] == group_id]
            yield (
                f"{store['name']} in {group_id[:6]} shows {len(event_ids)} messages without a "
                f"grant: {history.describe_event(event_ids[0])}"
            )


@register_rule("B6 B10 M1 M5 M9 M20")
def check_sealing(history):
    """A message that is sent after an exclusion has returned, or has been applied, is not shown to
    its target.
    """
    readers = defaultdict(list)
    for store in history.stores:
        for entry in store["feed"]:
            if entry.get("message"):
                readers[entry["event_id"]].append(store)
    for store in history.stores:
        key_counts, endings = Counter(), defaultdict(list)
        revocations = [
            call for call in history.get_revocations() if call["store"] == store["index"]
        ]
        for entry in (entry for entry in store["feed"] if entry["change"] == "applied"):
            event_id, group_id = entry["event_id"], entry["group_id"]
            for change in (entry.get("membership") or {}).get("changes", ()):
                if change["action"] in ENDINGS:
                    endings[group_id].append((event_id, change["user_id"]))
            if entry["kind"] != "message":
                continue
            key, send = (
                history.get_key(event_id),
                history.sends.get((entry.get("message") or {}).get("marker")),
            )
            if send and key and send["store"] == store["index"]:
                if key_counts[key] >= 500:
                    yield (
                        f"{store['name']} sealed {history.describe_event(event_id)} under a "
                        f"key with {key_counts[key]} messages"
                    )
                for ending, user_id in endings[group_id]:
                    grants = history.get_changes(group_id, user_id, "grant")
                    is_regranted = any(
                        not history.pasts[ending] & history.bits[g]
                        for g in grants
                        if history.pasts[key] & history.bits[g]
                    )
                    if not is_regranted and (group_id, user_id) not in history.was_dropped:
                        for reader in (r for r in readers[event_id] if r["user_id"] == user_id):
                            yield (
                                f"{reader['name']} shows {history.describe_event(event_id)}, "
                                f"sealed after its sender applied {ending[-8:]}"
                            )
                for call in (call for call in revocations if call["end"] < send["time"]):
                    for reader in (
                        r for r in readers[event_id] if r["device_id"] == call["target_device"]
                    ):
                        yield (
                            f"{reader['name']} shows {history.describe_event(event_id)}, sent "
                            f"after the sender's {call['action']} at "
                            f"{history.format_time(call['end'])}"
                        )
            key_counts[key] += 1


@register_rule("M2 M20 M21 M22")
def check_revocation(history):
    """A revoked device shows nothing that was sent once revoker and sender had been without a fault
    for 10 s.
    """
    network_faults = [
        (f["start"], f["end"]) for f in history.record["faults"] if f["kind"].startswith("relay")
    ]
    for call in history.get_revocations():
        revoker = history.stores[call["store"]]
        for store in (s for s in history.stores if s["device_id"] == call["target_device"]):
            leaked = []
            for entry in (
                e
                for e in store["feed"]
                if e.get("message") and e["message"]["marker"] in history.sends
            ):
                send = history.sends[entry["message"]["marker"]]
                outages = (
                    network_faults
                    + history.get_outages(revoker)
                    + history.get_outages(history.stores[send["store"]])
                )
                if (
                    history.stores[send["store"]]["device_id"] != store["device_id"]
                    and get_longest_gap(call["end"], send["time"], outages)[0] > DEADLINE_S
                ):
                    leaked.append(entry["event_id"])
            if leaked:
                groups = {history.events[i]["group_id"][:6] for i in leaked}
                yield (
                    f"{store['name']}, excluded by {revoker['name']}'s {call['action']} at "
                    f"{history.format_time(call['end'])}, shows {len(leaked)} later messages "
                    f"in {groups}: {history.describe_event(leaked[0])} .. "
                    f"{history.describe_event(leaked[-1])}"
                )


@register_rule("M2 S1 S2")
def check_reconnection(history):
    """A removal that other devices had before the sender reconnected binds what the sender then
    seals.
    """
    faults, exports = (
        history.record["faults"],
        [call for call in history.record["calls"] if call["action"] == "export"],
    )
    multiple_faults = [
        f
        for f in faults
        if f["kind"].startswith("relay")
        and (
            len(f["nodes"]) > 1
            or "sides" in f
            or history.record["arguments"].get("concurrent_faults")
        )
    ]
    reconnections = [
        f
        for f in faults
        if f["kind"]
        in (
            "device-kill",
            "device-term",
            "device-offline",
            "device-restore",
            "device-restore_drafts",
        )
        or (f["kind"] in ("device-pause", "device-cut") and f["end"] - f["start"] > 10)
    ]
    for (group_id, user_id, action), endings in history.changes.items():
        for ending in (
            endings if action in ENDINGS and (group_id, user_id) not in history.was_dropped else ()
        ):
            times = sorted(
                history.applied[s["index"]][ending]["time"]
                for s in history.stores
                if ending in history.applied[s["index"]]
            )
            # M2 needs a saved removal. One that spreads among LAN peers is saved when their island
            # ends.
            island_ends = [
                f["end"]
                for f in faults
                if f["kind"] == "island" and f["start"] < times[0] < f["end"]
            ]
            times = [max([instant, *(end + 3 for end in island_ends)]) for instant in times]
            grants = [
                g
                for g in history.get_changes(group_id, user_id, "grant")
                if not history.pasts[ending] & history.bits[g]
            ]
            shown = {
                e["event_id"]
                for s in history.stores
                if s["user_id"] == user_id
                for e in s["feed"]
                if e.get("message") and e["group_id"] == group_id
            }
            for event_id in shown if len(times) > 3 else ():
                send, past = (
                    history.sends[history.messages[event_id]["marker"]],
                    history.get_past(history.get_key(event_id)),
                )
                sender, seal_time = history.stores[send["store"]], history.first_applied[event_id]
                fault = next(
                    (
                        f
                        for f in reconnections
                        if f["nodes"] == [sender["device"]]
                        and times[3] + 1 < f["end"] < seal_time - 0.02
                    ),
                    None,
                )
                if (
                    not fault
                    or sender["user_id"] == user_id
                    or any(past & history.bits[g] for g in grants)
                    or send["time"] < fault["start"]
                ):
                    continue
                if any(
                    f["start"] < seal_time and f["end"] + 5 > times[3] for f in multiple_faults
                ) or (fault["kind"] == "device-cut" and send["time"] < fault["start"] + 9):
                    continue
                if not any(
                    history.stores[c["store"]]["device"] == sender["device"]
                    and send["time"] - 1 < c["time"] < seal_time
                    for c in exports
                ):
                    yield (
                        f"user {history.user_ids.index(user_id)}, whose {action} was "
                        f"delivered at {history.format_time(times[3])}, shows "
                        f"{history.describe_event(event_id)}, sealed at "
                        f"{history.format_time(seal_time)} after {fault['kind']} until "
                        f"{history.format_time(fault['end'])}"
                    )


@register_rule("M4")
def check_earlier_drafts(history):
    for call in (call for call in history.calls if call["action"] == "add"):
        grants = history.get_changes(call["group_id"], call["target"], "grant")
        granter = history.stores[call["store"]]
        if (
            len(grants) == 1
            and history.events[grants[0]]["membership"]["actor_device_id"] == granter["device_id"]
        ):
            if (
                sum(
                    c["action"] == "add"
                    and (c["group_id"], c["target"]) == (call["group_id"], call["target"])
                    for c in history.calls
                )
                > 1
            ):
                continue
            for store in (s for s in history.stores if s["user_id"] == call["target"]):
                for entry in (
                    e
                    for e in store["feed"]
                    if e.get("message") and e["group_id"] == call["group_id"]
                ):
                    send = history.sends.get(entry["message"]["marker"])
                    if (
                        send
                        and send["store"] == call["store"]
                        and send.get("accepted_time", 1e18) < call["time"]
                    ):
                        yield (
                            f"{store['name']}, added at {history.format_time(call['time'])}, "
                            f"shows {history.describe_event(entry['event_id'])}"
                        )


@register_rule("C3 M14 M18 M19 M20")
def check_convergence(history):
    views = defaultdict(list)
    for store, group_id, group in history.get_member_views():
        if not (store.get("is_witness") and history.record.get("survivors")):
            views[group_id].append((store, group))
    for group_id, members in views.items():
        variants = defaultdict(list)
        for store, group in members:
            roles = sorted(
                (history.user_ids.index(i), role[0]) for i, role in group["members"].items()
            )
            dropped = sorted(
                history.user_ids.index(user["user_id"]) for user in group["dropped_users"]
            )
            variants[
                f"{group['name']} {' '.join(f'{i}{role}' for i, role in roles)} dropped {dropped}"
            ].append(store["name"])
        if len(variants) > 1:
            yield f"{group_id[:6]} has views {dict(variants)}"
        reference = max((group for _, group in members), key=lambda group: len(group["messages"]))
        if "admin" not in reference["members"].values():
            yield f"{group_id[:6]} has no admin"
        positions = {
            message["event_id"]: index for index, message in enumerate(reference["messages"])
        }
        marks = defaultdict(lambda: ([], []))
        for store, group in members:
            indices = [
                positions[m["event_id"]] for m in group["messages"] if m["event_id"] in positions
            ]
            if indices != sorted(indices):
                yield f"{store['name']} orders {group_id[:6]} differently"
            for message in group["messages"]:
                marks[message["event_id"]][message["after_removal"]].append(store["name"])
        if disputed := [i for i, sides in marks.items() if all(sides)]:
            yield (
                f"{group_id[:6]} has {len(disputed)} disputed marks: "
                f"{history.describe_event(disputed[0])} unmarked, marked on "
                f"{marks[disputed[0]]}"
            )
        for store in (
            s
            for s in history.final_stores
            if not (s.get("is_witness") and history.record.get("survivors"))
        ):
            identity, group = (
                store["snapshot"]["identity"],
                store["snapshot"]["groups"].get(group_id, {}),
            )
            if (
                identity["user_id"] in reference["members"]
                and not identity["is_revoked"]
                and group.get("membership") != "member"
            ):
                yield (
                    f"{store['name']} is live and its user is in {group_id[:6]}, but "
                    f"membership is {group.get('membership')}"
                )
            if identity["is_revoked"] and group.get("membership") == "member":
                yield f"{store['name']} is revoked and a member of {group_id[:6]}"
    device_lists = defaultdict(lambda: defaultdict(list))
    for store in (
        s
        for s in history.final_stores
        if s["snapshot"]["identity"]["user_id"] and not s["snapshot"]["identity"]["is_revoked"]
    ):
        live_ids = {
            device["device_id"] for device in store["snapshot"]["devices"] if device["is_live"]
        }
        device_lists[store["user"]][
            " ".join(sorted({s["device"] for s in history.stores if s["device_id"] in live_ids}))
        ].append(store["name"])
    for user, variants in device_lists.items():
        if len(variants) > 1:
            yield f"live devices of user {user} disagree: {dict(variants)}"


@register_rule("M9 M10 M12 M13 M18 M20")
def check_requests(history):
    """The last request about a user or device has its effect, unless its store was replaced or its
    author excluded.
    """
    views = {}
    for store, group_id, group in history.get_member_views():
        if not store.get("is_witness"):
            views.setdefault(group_id, group)
    by_target = defaultdict(list)
    for call in history.calls:
        if call["action"] in ("add", "readmit", "promote", "demote", *ENDINGS):
            by_target[call["group_id"], call["target"]].append(call)
    for (group_id, user_id), calls in by_target.items():
        call, view = calls[-1], views.get(group_id)
        actor = history.stores[call["store"]]
        is_joining = call["action"] in ("add", "readmit")
        rivals = [
            c
            for c in calls[:-1]
            if (c["action"] in ("add", "readmit", "promote"))
            != (call["action"] in ("add", "readmit", "promote"))
        ]
        is_fresh = all(
            get_longest_gap(
                c["end"],
                call["time"],
                history.get_outages(actor) + history.get_outages(history.stores[c["store"]]),
            )[0]
            > 3
            for c in rivals
        )
        is_actor_excluded = call["action"] != "leave" and history.get_exclusion_times(
            actor, group_id
        ) + [
            c
            for c in by_target.get((group_id, actor["user_id"]), ())
            if c["action"] == "demote" and c is not call
        ]
        if (
            not view
            or not call["status"]
            or "snapshot" not in actor
            or not is_fresh
            or is_actor_excluded
            or any(
                c["action"] == "cancel_add"
                and (c["store"], c["group_id"], c["target"]) == (call["store"], group_id, user_id)
                and c["end"] > call["time"]
                and call["action"] in ("add", "readmit", "promote")
                for c in history.calls
            )
            or actor["snapshot"]["identity"]["is_revoked"]
        ):
            continue
        history.statistics["request checks"] += 1
        role = view["members"].get(user_id)
        has_effect = {"promote": role == "admin", "demote": role != "admin"}.get(
            call["action"], bool(role) == is_joining
        )
        errors = [
            change["error"]
            for change in actor["snapshot"]["groups"].get(group_id, {}).get("queued_changes", ())
            if change["user_id"] == user_id
        ]
        is_dropped = any(user["user_id"] == user_id for user in view["dropped_users"])
        if (
            not has_effect
            and not errors
            and not is_dropped
            and not history.get_changes(group_id, user_id, "succeed")
        ):
            yield (
                f"{call['action']} of user {history.user_ids.index(user_id)} in "
                f"{group_id[:6]} by {actor['name']} at {history.format_time(call['time'])} "
                f"ends with role {role}"
            )
    for call in history.get_revocations():
        actor = history.stores[call["store"]].get("snapshot")
        for store in (s for s in history.final_stores if s["device_id"] == call["target_device"]):
            if (
                actor
                and not store["snapshot"]["identity"]["is_revoked"]
                and store["snapshot"]["identity"]["user_id"]
            ):
                yield (
                    f"{store['name']} is live after the {call['action']} by "
                    f"{history.stores[call['store']]['name']} at "
                    f"{history.format_time(call['time'])}"
                )
    for group_id, view in views.items():
        dropped_ids = {user["user_id"] for user in view["dropped_users"]}
        history.statistics["dropped users"] += len(dropped_ids)
        for store in (
            s for s in history.final_stores if not s["snapshot"]["identity"]["is_revoked"]
        ):
            membership = store["snapshot"]["groups"].get(group_id, {}).get("membership")
            if (
                membership
                and (membership == "dropped") != (store["user_id"] in dropped_ids)
                and store["user_id"] not in view["members"]
            ):
                yield (
                    f"{store['name']} has membership {membership} in {group_id[:6]}, whose "
                    f"dropped_users {'has' if store['user_id'] in dropped_ids else 'lacks'} it"
                )
        for user_id in (i for i in dropped_ids if not history.get_changes(group_id, i, *ENDINGS)):
            grant = max(
                history.get_changes(group_id, user_id, "grant"), key=history.first_applied.get
            )
            times = sorted(
                history.applied[s["index"]][grant]["time"]
                for s in history.stores
                if grant in history.applied[s["index"]]
            )
            granter = next(
                s
                for s in history.stores
                if s["device_id"] == history.events[grant]["membership"]["actor_device_id"]
            )
            exclusions = history.get_exclusion_times(granter, group_id) + [
                c["time"]
                for c in by_target.get((group_id, granter["user_id"]), ())
                if c["action"] == "demote"
            ]
            if len(times) > 3 and exclusions and times[3] + 1 < min(exclusions):
                yield (
                    f"user {history.user_ids.index(user_id)} is dropped from {group_id[:6]} "
                    f"although its grant by {granter['name']} was delivered at "
                    f"{history.format_time(times[3])}"
                )


@register_rule("M10 M11")
def check_marks(history):
    marked = {
        m["marker"]
        for _, _, group in history.get_member_views()
        for m in group["messages"]
        if m["after_removal"]
    }
    history.statistics["marked messages"] = len(marked)
    wrong = defaultdict(list)
    for send, event_id, saved_time in history.get_saved_sends():
        store = history.stores[send["store"]]
        if send["marker"] in marked and saved_time < min(
            history.get_exclusion_times(store, send["group_id"]), default=1e18
        ):
            wrong[store["name"], send["group_id"][:6]].append(event_id)
    for key, event_ids in wrong.items():
        yield (
            f"{key}: {len(event_ids)} messages saved before any exclusion are marked: "
            f"{history.describe_event(event_ids[0])} .. "
            f"{history.describe_event(event_ids[-1])}"
        )
    for store in (s for s in history.final_stores if s["origin"] == "init"):
        flag_counts = Counter(row[1] for row in store["snapshot"]["feed"] if row[2] == "flagged")
        for message in (
            m for group in store["snapshot"]["groups"].values() for m in group["messages"]
        ):
            first = history.applied[store["index"]].get(message["event_id"], {}).get("message")
            if (
                first
                and first["after_removal"] != message["after_removal"]
                and not flag_counts[message["event_id"]]
            ):
                yield (
                    f"{store['name']} changed the mark of "
                    f"{history.describe_event(message['event_id'])} without a flagged entry"
                )


@register_rule("A15 A16 A17 C8 C13")
def check_pages(history):
    for store in history.final_stores:
        snapshot, urgent_ids = store["snapshot"], set()
        marks = {
            key: [
                {i for is_done, ids in store[key] if is_done or not is_sure for i in ids}
                for is_sure in (True, False)
            ]
            for key in ("read_ids", "dismissed_ids")
        }
        for group_id, group in snapshot["groups"].items():
            messages, label = group["messages"], f"{store['name']} in {group_id[:6]}"
            if [m["event_id"] for m in reversed(messages)] != group["descending_ids"] or len(
                {m["marker"] for m in messages}
            ) != len(messages):
                yield f"{label} has inconsistent pages"
            streamed = {
                e["message"]["marker"]
                for e in store["feed"]
                if e.get("message") and e["group_id"] == group_id and e["time"] < snapshot["time"]
            }
            if absent := streamed - {m["marker"] for m in messages}:
                yield f"{label} does not list {len(absent)} applied messages, such as {min(absent)}"
            counts = (
                sum(m["is_unread"] for m in messages),
                sum(m["has_urgent_mark"] for m in messages),
            )
            if counts != (group["unread_count"], group["urgent_count"]):
                yield (
                    f"{label} has counts {group['unread_count']}, {group['urgent_count']} and "
                    f"lists {counts}"
                )
            urgent_ids |= {m["event_id"] for m in messages if m["has_urgent_mark"]}
            wrong = defaultdict(list)
            for message in messages:
                can_be_unread = (
                    message["author_user_id"] != store["user_id"] and not message["after_removal"]
                )
                for field, key, is_possible in (
                    ("is_unread", "read_ids", can_be_unread),
                    ("has_urgent_mark", "dismissed_ids", can_be_unread and message["urgent"]),
                ):
                    if message[field] and (not is_possible or message["event_id"] in marks[key][0]):
                        wrong[f"{field} true"].append(message["event_id"])
                    is_exact = store["origin"] == "init" and (
                        field == "is_unread" or store["start"] < history.record["start"]
                    )
                    if (
                        not message[field]
                        and is_possible
                        and is_exact
                        and message["event_id"] not in marks[key][1]
                    ):
                        wrong[f"{field} false"].append(message["event_id"])
            for reason, event_ids in wrong.items():
                yield (
                    f"{label} has {reason} for {len(event_ids)}: "
                    f"{history.describe_event(event_ids[0])}"
                )
        if urgent_ids != set(snapshot["urgent"]):
            yield (
                f"{store['name']} lists {len(snapshot['urgent'])} urgent messages and marks "
                f"{len(urgent_ids)}"
            )


@register_rule("C14")
def check_receipts(history):
    for store, group_id, group in history.get_member_views():
        unacknowledged = []
        for message in group["messages"]:
            send = history.sends.get(message["marker"])
            if send and send["store"] == store["index"] and (message["urgent"] or group["direct"]):
                history.statistics["receipt checks"] += 1
                readers = [
                    s
                    for s in history.stores
                    if message["event_id"] in history.applied[s["index"]]
                    and s["user"] != store["user"]
                ]
                if set(message["acknowledged_by"]) - {s["user_id"] for s in readers}:
                    yield (
                        f"{history.describe_event(message['event_id'])} is acknowledged by a "
                        "user who lacks it"
                    )
                recipients = group.get("receipts", {}).get(message["event_id"])
                for reader in readers:
                    # A user who was dropped at the seal reads the message but is no recipient.
                    if (
                        recipients is not None
                        and history.lacks_restoration(reader["user_id"], message["event_id"])
                        and all(r["user_id"] != reader["user_id"] for r in recipients)
                    ):
                        continue
                    is_member = (
                        reader.get("snapshot", {})
                        .get("groups", {})
                        .get(group_id, {})
                        .get("membership")
                        == "member"
                    )
                    if (
                        is_member
                        and not reader.get("is_witness")
                        and reader["user_id"] not in message["acknowledged_by"]
                        and not message["after_removal"]
                    ):
                        unacknowledged.append(
                            (reader["name"], history.describe_event(message["event_id"]))
                        )
        if unacknowledged and not history.get_exclusion_times(
            store, group_id
        ):  # Nobody acknowledges a former member.
            yield (
                f"{store['name']} in {group_id[:6]} lacks {len(unacknowledged)} "
                f"acknowledgments: {unacknowledged[:3]}"
            )


@register_rule("S11 S17 B2")
def check_downloads(history):
    for download in history.record["downloads"]:
        history.statistics["downloads"] += 1
        send = history.sends[download["marker"]]
        is_due = download["timeout_s"] >= DEADLINE_S and not history.may_be_expired(send)
        if download["hash"] != send["file_hash"] and (download["hash"] or is_due):
            yield (
                f"{history.stores[download['store']]['name']} got {download} for a send on "
                f"{history.stores[send['store']]['name']} at "
                f"{history.format_time(send['time'])} with state "
                f"{send['states'][-1:] and send['states'][-1][1]}"
            )


@register_rule("B7 C12 R4 R5 S3")
def check_deadline(history):
    """A delivery is late if it waits through 10 s without an excuse. Unsaved messages also need
    their sender.
    """
    faults = history.record["faults"]
    excusing = ("relay-kill_all", "relay-partition", "relay-full_all", "relay-overload")
    excusing += ("relay-kill_two",) * (history.record["arguments"]["relays"] == "3")
    network_outages = [(f["start"], f["end"]) for f in faults if f["kind"] in excusing]
    single_relay_times = [
        (f["start"], f["end"])
        for f in faults
        if f["kind"].startswith("relay") and history.record["arguments"]["relays"] == "2"
    ]
    outages = {
        store["index"]: history.get_outages(store) + network_outages for store in history.stores
    }
    late = defaultdict(list)
    for send, event_id, saved_time in history.get_saved_sends():
        sender = history.stores[send["store"]]
        start = send.get("accepted_time", saved_time)
        sender_outages = [
            (a, min(b, saved_time)) for a, b in outages[send["store"]] if a < saved_time
        ]
        waits = [
            (
                "save",
                sender,
                get_longest_gap(start, saved_time, outages[send["store"]] + single_relay_times),
                saved_time,
            )
        ]
        for store in history.stores:
            entry = history.applied[store["index"]].get(event_id)
            view = store.get("snapshot", {}).get("groups", {}).get(send["group_id"])
            is_member = (
                view["membership"] == "member"
                if view
                else not history.get_exclusion_times(store, send["group_id"])
            )
            if entry and is_member and store is not sender and not store.get("is_witness"):
                history.statistics["deliveries"] += 1
                is_expired = history.may_be_expired(send) and not history.precedes_expiry(
                    entry["time"]
                )
                if entry["time"] - start > DEADLINE_S and not is_expired:
                    grant_times = [
                        history.first_applied[i]
                        for i in history.get_changes(
                            send["group_id"], store["user_id"], "grant", "restore"
                        )
                    ]
                    due_time = max(
                        start,
                        saved_time - 0.5,
                        *(
                            t
                            for t in grant_times
                            if t < entry["time"] + 0.1
                            and history.get_exclusion_times(store, send["group_id"])
                        ),
                    )
                    gap = get_longest_gap(
                        due_time, entry["time"], outages[store["index"]] + sender_outages
                    )
                    waits.append(("delivery", store, gap, entry["time"]))
                    for fault in (
                        f
                        for f in faults
                        if "sides" in f
                        and not send["parent"]
                        and f["start"] < entry["time"]
                        and f["end"] > start
                    ):
                        if any(
                            sender["device"] in side and store["device"] in side
                            for side in fault["sides"]
                        ) and not history.get_exclusion_times(store, send["group_id"]):
                            intervals = (
                                history.get_outages(store)
                                + history.get_outages(sender)
                                + [i for i in network_outages if i[0] != fault["start"]]
                            )
                            gap = get_longest_gap(
                                max(start, fault["start"]),
                                min(entry["time"], fault["end"]),
                                intervals,
                            )
                            waits.append(("delivery on one side", store, gap, entry["time"]))
                    history.statistics["deliveries after 10 s with an outage"] += (
                        gap[0] <= DEADLINE_S
                    )
        for stage, store, (gap_s, gap_start), end in waits:
            if gap_s > DEADLINE_S:
                late[stage, store["index"], send["group_id"]].append(
                    (gap_s, gap_start, event_id, end)
                )
    for (stage, index, group_id), items in late.items():
        gap_s, gap_start, event_id, end = max(items)
        store = history.stores[index]
        overlapping = [
            f["kind"]
            for f in faults
            if f["kind"].startswith("relay")
            and f["start"] < gap_start + gap_s
            and f["end"] > gap_start
        ]
        attribution = "EXCLUDED " * any(
            t < end for t in history.get_exclusion_times(store, group_id)
        ) + "DROPPED " * ((group_id, store["user_id"]) in history.was_dropped)
        yield (
            f"{attribution}{len(items)} late {stage} on {store['name']} in {group_id[:6]}: "
            f"{gap_s:.1f} s from {history.format_time(gap_start)}, "
            f"{history.describe_event(event_id)}, during {overlapping}; "
            + ", ".join(
                list_delay_evidence(history, stage, store, event_id, gap_start, gap_start + gap_s)
            )
        )


def list_delay_evidence(history, stage, store, event_id, start, end):
    """Yield what helps to attribute a late save or delivery. None of it excuses one."""
    if usages := [u for t, u in history.record.get("cpu_usage", ()) if start < t < end]:
        yield f"CPU {sum(usages) / len(usages):.0%}"
    send = history.sends.get(history.messages.get(event_id, {}).get("marker"))
    if stage == "save" and send:
        unsaved_time = send.get("last_unsaved_time", send["time"])
        yield f"last seen unsaved at {history.format_time(unsaved_time)}"
    for call in history.calls:
        actor = history.stores[call["store"]]
        if (
            call["action"] == "link"
            and call["target_device"] == store["device_id"]
            and any(a < call["end"] + 1 and b > start for a, b in history.get_outages(actor))
        ):
            yield f"its linker {actor['name']} had an outage"
        if (
            call["action"] == "reset"
            and actor["user"] == store["user"]
            and start < call["time"] < end
        ):
            yield f"reset at {history.format_time(call['time'])}"


@register_rule("C17 A7 S12 S14 O5")
def check_responses(history):
    for item in history.record["exits"] + history.record["errors"]:
        yield f"{item}"
    for call in history.record["calls"]:
        history.statistics[f"{call['action']} {call['status']}"] += 1
        report = call.get("response", {}) if call["action"] == "export" else {}
        if (
            call["status"] == 500
            or report.get("invalid")
            or (report and report["accepted"] + report["duplicate"] != call["line_count"])
        ):
            yield f"{call}"
    for send in history.sends.values():
        status, text = send.get("refusal", (403, ""))
        if status not in (403, 404, 409, 507) or "send rule" in text:
            yield f"{send['marker']} on {history.stores[send['store']]['name']}: {send['refusal']}"


def is_readable_group(store, group_id):
    return store["snapshot"]["groups"].get(group_id, {}).get("membership") == "member"


@register_rule("B1 B6 C6 M1 M15 M18 M19")
def check_probes(history):
    """After all faults, a member's message reaches exactly the member devices. Nobody else's is
    saved, and none in a closed group.
    """
    stores = [store for store in history.final_stores if not store.get("is_witness")]
    for send in (send for send in history.sends.values() if send.get("is_probe")):
        sender, group_id = history.stores[send["store"]], send["group_id"]
        group = sender["snapshot"]["groups"][group_id]
        may_send = group["membership"] == "member" and not group["is_closed"]
        label = f"{send['marker']} of {sender['name']} ({group['membership']}) in {group_id[:6]}"
        history.statistics["probes"] += 1
        if may_send != any(state[1] == "saved" for state in send["states"]):
            yield f"{label} ends as {send['states'][-1:] or send.get('refusal')}"
            continue
        expected = {s["name"] for s in stores if may_send and is_readable_group(s, group_id)}
        event_ids = history.ids_by_marker[send["marker"]]
        got = {
            s["name"] for s in stores if any(i in history.applied[s["index"]] for i in event_ids)
        }
        if got != expected:
            yield (
                f"{label} is missing on {sorted(expected - got)}, "
                f"leaked to {sorted(got - expected)}"
            )


@register_rule("C14 C16")
def check_full_device(history):
    """A full device sends and receives urgent messages without a file or parent within 10 s."""
    faults = history.record["faults"]
    relay_faults = [(f["start"], f["end"]) for f in faults if not f["kind"].startswith("device")]
    for fault in (f for f in faults if f["kind"] == "device-full"):
        store = [
            s
            for s in history.stores
            if [s["device"]] == fault["nodes"] and s["start"] < fault["start"]
        ][-1]
        for send in history.sends.values():
            if (
                not send["urgent"]
                or "file_hash" in send
                or send["parent"]
                or not fault["start"] < send["time"] < fault["end"]
            ):
                continue
            label = f"{send['marker']} at {history.format_time(send['time'])}"
            if send["store"] == store["index"] and send.get("refusal", [0])[0] == 507:
                yield f"{store['name']} refused {label}: {send['refusal'][1]}"
            saved = next((state for state in send["states"] if state[1] == "saved"), None)
            if (
                not saved
                or saved[2] not in history.events
                or history.get_exclusion_times(store, send["group_id"])
                or (send["group_id"], store["user_id"]) in history.was_dropped
                or history.get_entitlement(store["user_id"], saved[2]) != "yes"
            ):
                continue
            history.statistics["urgent messages on full devices"] += 1
            applied_time = history.applied[store["index"]].get(saved[2], {}).get("time", 1e18)
            start, end = (
                (send["time"], saved[0])
                if send["store"] == store["index"]
                else (saved[0], applied_time)
            )
            if get_longest_gap(start, min(end, fault["end"]), relay_faults)[0] > DEADLINE_S:
                yield (
                    f"{store['name']} took {end - start:.1f} s for "
                    f"{history.describe_event(saved[2])}"
                )


@register_rule("C8")
def check_gaps(history):
    """A device that shows every message of a sender shows no gap before any of them."""
    sent = defaultdict(set)
    for event_id, message in history.messages.items():
        sent[message["group_id"], message["author_device_id"]].add(event_id)
    replaced_ids = {store["device_id"] for store in history.stores if "snapshot" not in store}
    for store, group_id, group in history.get_member_views():
        shown = {message["event_id"] for message in group["messages"]}
        for message in (m for m in group["messages"] if m["follows_gap"]):
            author = message["author_device_id"]
            if author not in replaced_ids and sent[group_id, author] <= shown:
                yield (
                    f"{store['name']} shows a gap before "
                    f"{history.describe_event(message['event_id'])}"
                )


@register_rule("C14")
def check_recipients(history):
    """`/receipts` agrees with `acknowledged_by` and `recipient_count`."""
    for store, _, group in history.get_member_views():
        for message in (m for m in group["messages"] if m["event_id"] in group.get("receipts", ())):
            recipients = group["receipts"][message["event_id"]]
            expected = (message["recipient_count"], set(message["acknowledged_by"]))
            got = (len(recipients), {r["user_id"] for r in recipients if r["is_acknowledged"]})
            if got != expected:
                yield (
                    f"{store['name']} lists {len(got[1])} of {got[0]} recipients and counts "
                    f"{len(expected[1])} of {expected[0]}: "
                    f"{history.describe_event(message['event_id'])}"
                )


@register_rule("B13 C7 C17")
def check_idle_traffic(history):
    """At the end of the settle time, each device is caught up, gets no further feed entry and
    transfers less than MAX_IDLE_BYTES_PER_S.
    """
    for store in (store for store in history.final_stores if "idle" in store):
        change = {key: store["idle"][1][key] - value for key, value in store["idle"][0].items()}
        if change["entry_count"] or change["byte_count"] > MAX_IDLE_BYTES_PER_S * change["time"]:
            yield f"{store['name']} is not idle: {change}"
        if not store["snapshot"]["connectivity"]["is_caught_up"]:
            yield f"{store['name']} is not caught up"


@register_rule("M11")
def check_late_marks(history):
    """A message is marked if it was sent over 10 s after the last decision about its author."""
    for store, group_id, group in history.get_member_views():
        if store.get("is_witness") and history.record.get("survivors"):
            continue
        unmarked = []
        dropped_ids = {user["user_id"] for user in group["dropped_users"]}
        for message in group["messages"]:
            user_id = message["author_user_id"]
            if message["after_removal"] or user_id in group["members"] or user_id in dropped_ids:
                continue
            decisions = history.get_changes(group_id, user_id, "cutoff", "ratify", *ENDINGS)
            end_time = max(map(history.first_applied.get, decisions), default=1e18)
            if history.sends[message["marker"]]["time"] > end_time + DEADLINE_S:
                unmarked.append(message["event_id"])
        if unmarked:
            yield (
                f"{store['name']} in {group_id[:6]} shows {len(unmarked)} late messages without "
                f"a mark: {history.describe_event(unmarked[0])}"
            )


def attribute_absence(history, store, send, event_id):
    """Return why `store` may lack the saved message `event_id`, or None if there is no reason."""
    group_id, user_id, snapshot = send["group_id"], store["user_id"], store["snapshot"]
    grants = history.get_changes(group_id, user_id, "grant")
    if not grants:
        return "never a member"
    if snapshot["identity"]["is_revoked"] or not snapshot["identity"]["user_id"]:
        return "device is revoked or unlinked"
    if store.get("is_witness") and history.record.get("survivors"):
        return "witness with lost relays (no_loss decides)"
    if history.may_be_expired(send):
        return "retention"
    if event_id not in history.events or not history.get_key(event_id):
        return None
    past = history.get_past(history.get_key(event_id))
    grants = [i for i in grants if past & history.bits[i]]
    endings = history.get_changes(group_id, user_id, *ENDINGS)
    known_endings = [i for i in endings if past & history.bits[i]]
    if not grants:
        return "sealed without its grant"
    if all(any(history.pasts[e] & history.bits[g] for e in known_endings) for g in grants):
        return "sealed after its removal or leave"
    grants = [g for g in grants if all(history.pasts[g] & history.bits[e] for e in known_endings)]
    if not grants:
        return "grant is concurrent with its removal or leave"
    membership = snapshot["groups"].get(group_id, {}).get("membership")
    if membership == "dropped":
        return "user is dropped"
    if membership != "member" and endings:
        return "former member (former_members decides)"
    granter_ids = {history.events[g]["membership"]["actor_user_id"] for g in grants}
    if len(endings) > len(known_endings) and all(
        history.get_changes(group_id, i, "leave") for i in granter_ids
    ):
        return "granter left, and the user was removed before a readmission"
    return None


@register_rule("B1 B2 M12")
def check_attribution(history):
    """Every pair of a saved message and a final store is a delivery or has a counted reason."""
    saved = list(history.get_saved_sends())
    for store in history.final_stores:
        groups, unexplained = store["snapshot"]["groups"], defaultdict(list)
        shown = {m["marker"] for group in groups.values() for m in group["messages"]}
        for send, event_id, _ in (row for row in saved if row[0]["marker"] not in shown):
            reason = attribute_absence(history, store, send, event_id)
            history.statistics[f"absent: {reason or 'UNEXPLAINED'}"] += 1
            if not reason:
                unexplained[send["group_id"]].append(event_id)
        for group_id, event_ids in unexplained.items():
            yield (
                f"{store['name']} ({groups.get(group_id, {}).get('membership')}) in {group_id[:6]} "
                f"lacks {len(event_ids)}: {history.describe_event(event_ids[0])} .. "
                f"{history.describe_event(event_ids[-1])}"
            )


def corrupt_record(history, rule):
    """Change `history.record` so that `rule` has to report a further violation."""
    store, group_id, group = max(
        (
            (s, i, g)
            for s, i, g in history.get_member_views()
            if s["origin"] == "init" and not s.get("is_witness") and s["user"] == 0
        ),
        key=lambda view: len(view[2]["messages"]),
    )
    saved = {event_id: send for send, event_id, _ in history.get_saved_sends()}
    entries = [
        e
        for e in store["feed"]
        if e.get("message") and e["group_id"] == group_id and e["event_id"] in saved
    ]
    # No rule reports the absence of a message that may have expired.
    entries = [e for e in entries if not history.may_be_expired(saved[e["event_id"]])]
    entry, own = entries[0], [e for e in entries if saved[e["event_id"]]["store"] == store["index"]]
    send, other = saved[entry["event_id"]], next(s for s in history.final_stores if s["user"] != 0)
    own_message = next(m for m in group["messages"] if m["event_id"] == own[-1]["event_id"])
    revocation = {
        "action": "revoke",
        "store": store["index"],
        "status": 200,
        "time": 0,
        "end": 0,
        "target_device": other["device_id"],
    }
    if rule == "feed":
        store["feed"].append(dict(entry, sequence=10**9))
    elif rule == "validity":
        entry["change"] = "rejected"
    elif rule == "append_only":
        store["snapshot"]["feed"].pop(3)
    elif rule == "integrity":
        entry["message"]["text_hash"] = "0"
    elif rule == "operations":
        send["states"][-1][3] = send["states"][-1][3][:1]
    elif rule == "quiescence":
        group["operations"].append({"state": "sealed", "error": None, "relays": []})
    elif rule == "former_members":
        history.record["calls"].append(
            {
                "action": "remove",
                "store": 0,
                "status": 200,
                "time": 1e17,
                "group_id": group_id,
                "target": store["user_id"],
            }
        )
        group |= {"membership": "removed", "messages": []}
    elif rule == "missed_count":
        group["missed_count"] += 10**6
    elif rule == "lan_deadline":
        history.record["lan_links"], history.record["calls"] = [[store["device"], "copy"]], []
        history.record["faults"] = [{"kind": "island", "nodes": [], "start": 0, "end": 1e17}]
        history.stores.append(dict(store, index=len(history.stores), device="copy", feed=[]))
    elif rule in ("no_loss", "agreement", "attribution"):
        group["messages"] = [m for m in group["messages"] if m["event_id"] != entry["event_id"]]
    elif rule == "entitlement":
        next(
            s
            for s in history.stores
            if history.get_entitlement(s["user_id"], entry["event_id"]) == "no"
        )["feed"].append(entry)
    elif rule in ("sealing", "revocation"):
        history.record["calls"].append(revocation)
        history.record["faults"] = []
        other["feed"].append(own[-1])
    elif rule == "reconnection":
        removal = {
            "event_id": "removal",
            "kind": "membership",
            "change": "applied",
            "group_id": group_id,
            "time": 0,
            "sequence": 10**9,
        }
        removal |= {
            "dependencies": [history.get_key(own[-1]["event_id"])],
            "membership": {"changes": [{"action": "remove", "user_id": "reader"}]},
        }
        history.user_ids.append("reader")
        for some_store in history.stores:
            some_store["feed"].append(removal)
        history.stores.append(
            dict(other, index=len(history.stores), user=len(history.user_ids) - 1, feed=[own[-1]])
        )
        history.record["faults"], history.record["calls"] = (
            [{"kind": "device-kill", "nodes": [store["device"]], "start": 1, "end": 2}],
            [],
        )
    elif rule == "earlier_drafts":
        joiner = next(
            s
            for s in history.stores
            if not history.get_changes(group_id, s["user_id"], "grant") or s is other
        )
        for event in (e for s in history.stores for e in s["feed"] if e.get("membership")):
            event["membership"]["changes"] = [
                c for c in event["membership"]["changes"] if c["user_id"] != joiner["user_id"]
            ]
        change = {"action": "grant", "user_id": joiner["user_id"]}
        store["feed"].append(
            dict(
                entry,
                event_id="grant",
                kind="membership",
                message=None,
                dependencies=[],
                membership={"actor_device_id": store["device_id"], "changes": [change]},
            )
        )
        history.record["calls"] = [
            {
                "action": "add",
                "store": store["index"],
                "status": 200,
                "time": 1e17,
                "group_id": group_id,
                "target": joiner["user_id"],
            }
        ]
        joiner["feed"].append(own[-1])
    elif rule == "convergence":
        group["messages"].reverse()
    elif rule == "requests":
        history.record["calls"] = [
            {
                "action": "leave",
                "store": store["index"],
                "status": 200,
                "time": 0,
                "group_id": group_id,
                "target": store["user_id"],
            }
        ]
    elif rule == "marks":
        own_message["after_removal"] = True
    elif rule == "pages":
        group["unread_count"] += 1
    elif rule == "receipts":
        own_message["urgent"], own_message["acknowledged_by"] = True, ["nobody"]
    elif rule == "downloads":
        history.record["downloads"][0]["hash"] = "0"
    elif rule == "deadline":
        next(e for e in entries if e not in own)["time"] += 10_000
    elif rule == "probes":
        saved[own[-1]["event_id"]]["is_probe"] = True
        store["feed"].remove(own[-1])
    elif rule == "full_device":
        fault = {"kind": "device-full", "nodes": [store["device"]], "end": 1e17}
        history.record["faults"].append(fault | {"start": history.record["start"]})
        saved[own[-1]["event_id"]].pop("file_hash", None)
        saved[own[-1]["event_id"]].update(urgent=True, parent=None, refusal=[507, ""])
    elif rule == "idle_traffic":
        store["idle"][1]["byte_count"] += 10**6
    elif rule == "late_marks":
        del group["members"][store["user_id"]]
        removal = {"changes": [{"action": "remove", "user_id": store["user_id"]}]}
        store["feed"].append(
            entry
            | {
                "event_id": "removal",
                "kind": "membership",
                "membership": removal,
                "message": None,
                "time": 0,
            }
        )
    elif rule == "gaps":
        own_message["follows_gap"] = True
    elif rule == "recipients":
        group["receipts"][own_message["event_id"]], own_message["recipient_count"] = [], 1
    elif rule == "responses":
        history.record["calls"][0]["status"] = 500


def is_protected_loss_detected(record, is_current_epoch):
    """Return whether `no_loss` reports a message that is older than the retention period and that
    R12 protects: by its epoch if `is_current_epoch`, and otherwise by a reply.
    """
    record["faults"].append({"kind": "relay-retention", "nodes": [], "start": 1e17, "end": 1e17})
    history, (_, check) = History(record), RULES["no_loss"]
    saved = {event_id: send for send, event_id, _ in history.get_saved_sends()}
    violations = set(check(history))

    def is_selected(event_id):
        if event_id not in saved or history.is_unprotected(event_id):
            return False
        return history.has_later_key(event_id) != is_current_epoch

    for store, _, group in history.get_member_views():
        message = next((m for m in group["messages"] if is_selected(m["event_id"])), None)
        if message and store["origin"] == "init":
            assert history.precedes_expiry(saved[message["event_id"]]["time"])
            group["messages"].remove(message)
            return bool(set(check(History(record))) - violations)
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--corrupt", action="store_true")
    parser.add_argument(
        "--lines", type=int, default=6, help="the number of violations to print per rule"
    )
    parser.add_argument("--statistics", action="store_true")
    parser.add_argument("--rules", nargs="+", choices=RULES, default=list(RULES))
    arguments = parser.parse_args()
    sys.setrecursionlimit(100_000)
    text = arguments.record.read_text()
    history, is_failure = History(json.loads(text)), False
    earlier_record = history.record.get("before_probes")
    earlier_history = earlier_record and History(earlier_record)
    for name in arguments.rules:
        promises, check = RULES[name]
        violations = list(check(history))
        if earlier_history and not arguments.corrupt:
            violations += [
                f"BEFORE PROBES {v}" for v in check(earlier_history) if v not in violations
            ]
        if arguments.corrupt:
            corrupted = History(json.loads(text))
            corrupt_record(corrupted, name)
            is_detected = bool(set(check(History(corrupted.record))) - set(violations))
            print(f"{name} ({promises}): corruption {'detected' if is_detected else 'MISSED'}")
            is_failure |= not is_detected
        elif violations:
            print(
                f"{name} ({promises}): {len(violations)}",
                *(line[:520] for line in violations[: arguments.lines]),
                sep="\n  ",
            )
            is_failure = True
    for reason in ("current epoch", "reply") * arguments.corrupt:
        is_detected = is_protected_loss_detected(json.loads(text), reason == "current epoch")
        print(f"no_loss (R12, {reason}): corruption {'detected' if is_detected else 'MISSED'}")
        is_failure |= not is_detected
    statistics = history.statistics
    print(
        f"{statistics['sends saved']} saved sends, {statistics['deliveries']} deliveries, "
        f"{len(history.record['faults'])} faults, {len(history.record['calls'])} calls"
    )
    statistics["restarts with pending events"] = sum(
        c["pending"] > 0 for c in history.record.get("cascades", ())
    )
    statistics["most held events"] = max(
        (c["held"] for c in history.record.get("cascades", ())), default=0
    )
    if arguments.statistics:
        print(
            dict(sorted(statistics.items())),
            Counter(fault["kind"] for fault in history.record["faults"]),
        )
    sys.exit(is_failure)


if __name__ == "__main__":
    main()
