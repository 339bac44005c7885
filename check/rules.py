"""One function per promise. Each yields a description of every violation in a history."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import combinations, pairwise
from math import inf

from check.admission import REQUEST_KINDS
from check.correction_rules import (
    RetractionIndex,
    check_corrections,
    check_erasure,
    is_by_author,
    is_refusal_promised,
)
from check.history import History, Send, is_corrected, list_read_ids
from check.latency import (
    FAULT_MARGIN_S,
    MAX_DELIVERY_S,
    measure_changes,
    measure_deliveries,
    measure_saves,
)
from check.network_rules import check_directory, check_enrollment
from check.quorum_rules import check_binding, check_hold, check_marks, check_quorum
from check.record import Json

# The documentation gives no limit for saving, so the check uses that for delivery.
MAX_SAVE_S = MAX_DELIVERY_S
MAX_LOOKUP_S = 5.0
# After a fault, a relay is unreachable or behind until it has reconnected and caught up.
RELAY_RECOVERY_S = MAX_DELIVERY_S
MAX_MESSAGES_PER_KEY = 500
EVENT_STATES = ("applied", "opaque", "held", "rejected", "expired")
LATER_OPERATION_STATES = {"queued": ("sealed", "saved", "failed"), "sealed": ("saved",)}


def is_lookup_promised(history: History, admission: Json) -> bool:
    """Return whether the admin was connected, with a timely lookup and at most one faulty relay."""
    start, end = admission["start"], admission["end"]
    faulty_relay_count = sum(
        fault.get("faulty_relay_count", 0)
        for fault in history.lines["fault"]
        if fault["time"] < end and start < fault["end"] + RELAY_RECOVERY_S
    )
    return bool(admission["is_connected"] and end - start < MAX_LOOKUP_S and faulty_relay_count < 2)


def check_coverage(history: History) -> Iterator[str]:
    """A record that exercises nothing would pass every other rule."""
    snapshots = {(line["device"], line["phase"]) for line in history.lines["snapshot"]}
    for device in history.population.devices:
        for phase in ["audit"] if device.role == "witness" else ["settled", "imported"]:
            if (device.name, phase) not in snapshots:
                yield f"{device.name} has no snapshot of phase {phase}"
    actions = {change.line["action"] for change in history.changes.values()}
    for action in sorted({"add", "remove", "link", "revoke"} - actions):
        yield f"the workload made no request to {action}"
    if not any(send.saved_time < inf and send.line["parent"] for send in history.sends.values()):
        yield "no reply was saved"
    corrections = [it for it in history.sends.values() if it.is_correction and it.saved_time < inf]
    kinds = {(item.is_retraction, is_by_author(history, item)) for item in corrections}
    if not kinds >= {(False, True), (True, True), (True, False)}:
        yield "no edit was saved, or no retraction by an author, or none by an admin"
    if not history.lines["pending"]:
        yield "no device listed its pending exclusions"
    if not any(line["entries"] and line["operations"] for line in history.lines["recovery"]):
        yield "no store was read after a crash"
    admissions = [line for line in history.lines["admission"] if is_lookup_promised(history, line)]
    for kind in sorted(set(REQUEST_KINDS) - {line["request_kind"] for line in admissions}):
        yield f"no connected admin used an outdated contact to {kind}"
    if not any(fault.get("is_full") for fault in history.lines["fault"]):
        yield "the relays were never full"


def check_responses(history: History) -> Iterator[str]:
    for line in history.lines["error"]:
        yield f"{line['device']} at {line['time']}: {line['message']}"
    retraction_index = RetractionIndex(history)
    for key, send in history.sends.items():
        sender = history.devices[send.line["device"]]
        endings = history.list_changes("remove", sender) + history.list_changes("revoke", sender)
        is_unexpected = send.has_failed and not endings
        if is_unexpected and not is_refusal_promised(history, retraction_index, send):
            yield f"send {key} failed, but {sender.name} was never removed or revoked"


def check_receipts(history: History) -> Iterator[str]:
    for line in history.lines["operation"]:
        if line["state"] != "saved":
            continue
        if len(set(line["relays"])) < 2:
            yield f"{line['event_id']} is saved with relays {line['relays']}"
        send_time = history.sends_by_operation[line["operation_id"]].line["time"]
        host = history.devices[line["device"]].host
        for fault in history.lines["fault"]:
            start, end = fault["time"] + FAULT_MARGIN_S, fault["end"] - FAULT_MARGIN_S
            sides = [side for side in fault.get("sides", []) if host in side["hosts"]]
            if sides and sides[0]["relay_count"] < 2 and start < send_time <= line["time"] < end:
                yield f"{line['event_id']} was saved during: {fault['description']}"


def check_saving(history: History) -> Iterator[str]:
    for send, (start, end) in measure_saves(history):
        if end - start > MAX_SAVE_S:
            line = send.line
            yield (
                f"send {line['key']} of {line['device']} at {line['time']:.1f} "
                f"stayed unsaved for {end - start:.1f} s from {start:.1f} with two relays"
            )
    for change, wait_s in measure_changes(history):
        if wait_s > MAX_SAVE_S:
            yield f"change {change.line['change_id']} stayed queued for {wait_s:.1f} s"


def check_refusal(history: History) -> Iterator[str]:
    """While all relays are full, each permanent member that sends reports a refusal."""
    for fault in (fault for fault in history.lines["fault"] if fault.get("is_full")):
        for name, device in history.devices.items():
            lines = history.lines_by_device[name]
            lines = [line for line in lines if fault["time"] < line["time"] < fault["end"]]
            has_sent = any(line["type"] == "accept" for line in lines)
            has_error = any(line["type"] == "operation" and line.get("error") for line in lines)
            if device.is_permanent and has_sent and not has_error:
                yield f"{name} reported no refusal during: {fault['description']}"


def attribute_absences(history: History, snapshot: Json) -> Iterator[tuple[Send, str | None]]:
    """Yield each saved send that `snapshot` lacks, and the reason if a promise gives one."""
    device = history.devices[snapshot["device"]]
    messages = [message for group in snapshot["groups"].values() for message in group["messages"]]
    present = {history.get_send(it) for it in messages if not it.get("is_content_missing")}
    present |= {
        history.sends_by_event.get(entry["event_id"])
        for entry in snapshot["feed"]
        if (entry["kind"], entry["change"]) == ("correction", "applied")
    }
    member_group_ids = history.list_member_groups(device)
    for send in history.sends.values():
        if send in present or send.saved_time >= snapshot["time"]:
            continue
        if not any(history.is_entitled(device, item) for item in send.event_ids):
            yield send, "the user is no member under its key"
        elif not history.is_live(device):
            yield send, "the device is revoked or was never linked"
        elif send.line["group_id"] not in member_group_ids:
            yield send, "the user was removed afterwards"
        else:
            yield send, None


def check_no_loss(history: History) -> Iterator[str]:
    """The relays alone have every saved message, and in the end every accepted one is saved."""
    for key, send in history.sends.items():
        is_finished = send.saved_time < inf or send.has_failed or send.is_rolled_back
        if send.operation_ids and not is_finished:
            yield f"send {key} of {send.line['device']} was accepted, but is not saved or failed"
        if send.saved_time < inf and not any(x in history.events for x in send.event_ids):
            yield f"send {key} of {send.line['device']} was saved, but no device applied it"
    for snapshot in history.list_snapshots("audit", "settled"):
        device = history.devices[snapshot["device"]]
        for send, reason in attribute_absences(history, snapshot):
            if reason is None:
                key = send.line["key"]
                yield f"{device.name} lacks saved send {key} in phase {snapshot['phase']}"
    applied_changes = {change.line["change_id"] for _, change in history.membership_changes}
    for change_id, change in history.changes.items():
        if "group_id" in change.line and change.end_time < inf and change_id not in applied_changes:
            yield f"change {change_id} returned, but its admin has no membership event for it"


def check_dependencies_first(history: History) -> Iterator[str]:
    for name, feed in history.feeds:
        satisfied: set[str] = set()
        for entry in feed:
            if entry["change"] in ("applied", "opaque"):
                for dependency in set(entry["dependencies"]) - satisfied:
                    yield f"{name} has {entry['event_id']} before its dependency {dependency}"
                satisfied.add(entry["event_id"])
    for snapshot in history.lines["snapshot"]:
        applied_ids = {item["event_id"] for item in snapshot["feed"] if item["change"] == "applied"}
        for group in snapshot["groups"].values():
            for message in group["messages"]:
                if message["text"] is not None and message["event_id"] not in applied_ids:
                    yield f"{snapshot['device']} lists {message['event_id']} before applying it"
    for event_id, entry in history.events.items():
        if entry["kind"] in ("message", "correction") and len(history.list_keys(event_id)) != 1:
            yield f"message {event_id} lists keys {history.list_keys(event_id)}, expected one"
    for send in history.sends.values():
        for event_id in history.events.keys() & send.event_ids:
            if send.line["parent"] not in [None, *history.events[event_id]["dependencies"]]:
                yield f"reply {event_id} does not list its parent as a dependency"


def check_event_states(history: History) -> Iterator[str]:
    """Counts match the feed, nothing valid is discarded, and held events survive SIGKILL."""
    event_counts = {line["device"]: line["event_count"] for line in history.lines["import"]}
    for line in history.lines["import"]:
        if line["accepted"] + line["duplicate"] != line["line_count"] or line["invalid"]:
            yield f"an import of valid lines was miscounted: {line}"
    for snapshot in history.lines["snapshot"]:
        name, status = snapshot["device"], snapshot["status"]
        counts = Counter(entry["change"] for entry in snapshot["feed"])
        expected = {"applied": counts["applied"], "rejected": 0, "expired": 0}
        if snapshot["phase"] == "imported":
            total = sum(status[state] for state in EVENT_STATES)
            if total < event_counts.get(name, 0):
                yield f"{name} imported {event_counts[name]} events, but counts {total}"
        elif history.devices[name].role != "guest" and history.is_live(history.devices[name]):
            expected |= {"held": 0, "pending": 0, "unsaved": 0}
        for state, count in expected.items():
            if status[state] != count:
                yield f"{name}, {snapshot['phase']}: {state}={status[state]}, expected {count}"


def check_at_most_once(history: History) -> Iterator[str]:
    for name, feed in history.feeds:
        counts = Counter(entry["event_id"] for entry in feed if entry["change"] == "applied")
        yield from (f"{name} applied {item} {n} times" for item, n in counts.items() if n > 1)
        # A restored store may seal a draft again, as another event.
        keys = Counter(
            send.line["key"]
            for entry in feed
            if entry["change"] == "applied" and not entry.get("is_duplicate")
            if (send := history.sends_by_event.get(entry["event_id"]))
        )
        yield from (
            f"{name} has send {key} {n} times in its feed" for key, n in keys.items() if n > 1
        )
    for snapshot in history.lines["snapshot"]:
        for group in snapshot["groups"].values():
            texts = Counter(message["text"] for message in group["messages"] if message["text"])
            for text in (text for text, count in texts.items() if count > 1):
                yield f"{snapshot['device']} shows {text[:20]!r} more than once"
    for key, send in history.sends.items():
        if len(send.operation_ids) > 1 or (len(send.event_ids) > 1 and not send.is_rolled_back):
            yield f"send {key} has operations {send.operation_ids} and events {send.event_ids}"


def check_append_only(history: History) -> Iterator[str]:
    for name, feed in history.feeds:
        for previous, sequence in pairwise([0, *(entry["sequence"] for entry in feed)]):
            if sequence <= previous:
                yield f"{name} has sequence {sequence} after {previous}"
    for snapshot in history.lines["snapshot"]:
        streamed = history.streamed_feeds[snapshot["device"]][-1]
        for first, second in zip(streamed, snapshot["feed"], strict=False):
            if first != second:
                yield f"{snapshot['device']} streamed {first}, but lists {second}"
                break


def compare_recovery(
    recovery: Json, sequence: int, entries: dict[int, Json], operations: dict[str, Json]
) -> Iterator[str]:
    """Yield what `recovery` lacks of the `sequence`, `entries` and `operations` reported before."""
    if recovery["sequence"] < sequence:
        yield f"sequence {recovery['sequence']}, but had reported {sequence}"
    for entry_sequence, change, event_id in recovery["entries"]:
        entry = entries.get(entry_sequence)
        if entry and (entry["change"], entry["event_id"]) != (change, event_id):
            yield f"{event_id} as {change}, but had streamed {entry}"
    for operation_id, recovered in recovery["operations"].items():
        reported = operations[operation_id]
        states = (reported["state"], *LATER_OPERATION_STATES.get(reported["state"], ()))
        if (
            recovered is None
            or recovered["state"] not in states
            or reported["event_id"] not in (None, recovered["event_id"])
        ):
            yield f"operation {operation_id} as {recovered}, but had reported {reported}"


def check_durability(history: History) -> Iterator[str]:
    """After a crash, and before it connects, a device has everything that it had reported."""
    for name, lines in history.lines_by_device.items():
        sequence = 0
        entries: dict[int, Json] = {}
        operations: dict[str, Json] = {}
        for line in lines:
            match line["type"]:
                case "feed":
                    entries[line["entry"]["sequence"]] = line["entry"]
                    sequence = max(sequence, line["entry"]["sequence"])
                case "progress" | "change" | "changed":
                    sequence = max(sequence, line["sequence"])
                case "accept":
                    draft = {"state": "queued", "event_id": None}
                    operations.setdefault(line["operation_id"], draft)
                case "operation":
                    operations[line["operation_id"]] = line
                case "rollback":
                    sequence = line["sequence"]
                    entries = {key: entry for key, entry in entries.items() if key <= sequence}
                    operations = {}
                case "recovery":
                    for difference in compare_recovery(line, sequence, entries, operations):
                        yield f"{name} at {line['time']} recovered {difference}"


def check_integrity(history: History) -> Iterator[str]:
    """Every shown message was sent as shown, and only a former member's is marked."""
    for device, group_id, message in history.list_shown_messages():
        send = history.get_send(message)
        if send is None or (send.has_failed and not send.is_rolled_back):
            yield f"{device.name} shows {message}, which was not sent"
            continue
        author = history.devices[send.line["device"]]
        # The rule `corrections` checks the text of a corrected message.
        text = message["text"] if is_corrected(message) else send.line["text"]
        actual = (group_id, message["text"], message["parent"], message["author_user_id"])
        expected = (send.line["group_id"], text, send.line["parent"], author.user_id)
        if actual != expected or send.is_correction:
            yield f"{device.name} shows {message} for {send.line}"
        if message["after_removal"] and author.is_permanent:
            yield f"{device.name} marks {message['event_id']} of member {author.name}"


def check_removal(history: History) -> Iterator[str]:
    """Only members in a key's past read under it, and a sender's key follows all it applied."""
    for device, _, message in history.list_shown_messages():
        is_linked = device.role != "spare" or history.list_changes("link", device)
        for event_id in list_read_ids(message):
            if not is_linked or not history.is_entitled(device, event_id):
                yield f"{device.name} shows {event_id} without being entitled to it"
    removal_ids = {
        it for it, change in history.membership_changes if change.line["action"] == "remove"
    }
    for name, forks in history.streamed_feeds.items():
        for fork_index, feed in enumerate(forks):
            removals: dict[str, set[str]] = defaultdict(set)
            for entry in (entry for entry in feed if entry["change"] == "applied"):
                event_id, group_id = entry["event_id"], entry["group_id"]
                send = history.sends_by_event.get(event_id)
                if event_id in removal_ids:
                    removals[group_id].add(event_id)
                # After a rollback, a device receives the messages that it sealed in an older fork.
                if not send or send.line["device"] != name or (fork_index and send.is_rolled_back):
                    continue
                for removal in removals[group_id] - history.get_key_past(event_id):
                    yield f"{name} applied {removal}, then sealed {event_id} under an older key"


def check_revocation(history: History) -> Iterator[str]:
    """A revoked device reads nothing under a key that its revoker used after revoking it."""
    shown_ids: dict[str, set[str]] = defaultdict(set)
    for device, _, message in history.list_shown_messages():
        shown_ids[device.name].update(list_read_ids(message))
    for change in history.changes.values():
        if change.line["action"] != "revoke":
            continue
        later_keys = {
            key
            for send in history.sends.values()
            if send.line["device"] == change.line["device"] and send.line["time"] > change.end_time
            for event_id in send.event_ids
            for key in history.list_keys(event_id)
        }
        for event_id in shown_ids[change.line["target"]]:
            if not later_keys.isdisjoint(history.get_key_past(event_id)):
                yield f"{change.line['target']} shows {event_id}, sealed after its revocation"


def check_admission(history: History) -> Iterator[str]:
    """An outdated contact admits its live device, and not one whose revocation is saved."""
    for line in history.lines["admission"]:
        request = f"{line['request_kind']} at {line['start']:.1f} in group {line['group_id']}"
        if "message" not in line["live_kinds"]:
            yield f"the live device applied no message after {request}"
        if line["revoked_kinds"] and is_lookup_promised(history, line):
            yield f"the revoked device applied {line['revoked_kinds']} after {request}"


def check_rotation(history: History) -> Iterator[str]:
    """A sender does not seal under a key of which it has applied the maximum of messages."""
    for name, forks in history.streamed_feeds.items():
        counts: Counter[str] = Counter()
        # In a later fork, a device also receives its own messages, in any order.
        for entry in forks[0]:
            send = history.sends_by_event.get(entry["event_id"])
            if send is None or entry["change"] != "applied":
                continue
            for key in history.list_keys(entry["event_id"]):
                if send.line["device"] == name and counts[key] >= MAX_MESSAGES_PER_KEY:
                    yield f"{name} sealed {entry['event_id']} after {counts[key]} under {key}"
                counts[key] += 1


def check_ten_seconds(history: History) -> Iterator[str]:
    for delivery in measure_deliveries(history):
        if delivery.wait_s > MAX_DELIVERY_S:
            line = delivery.send.line
            yield (
                f"{delivery.recipient.name} waited {delivery.wait_s:.1f} s from "
                f"{delivery.wait[0]:.1f} for send {line['key']} of {line['device']}"
            )


def check_convergence(history: History) -> Iterator[str]:
    for group in history.population.groups:
        admin_id = history.devices[group.admin].user_id
        members = history.compute_members(group.group_id)
        roles = {user_id: "admin" if user_id == admin_id else "member" for user_id in members}
        views: dict[str, dict[str, Json]] = {}
        for snapshot in history.list_snapshots("settled"):
            name = snapshot["device"]
            if group.group_id in history.list_member_groups(history.devices[name]):
                view = snapshot["groups"].get(group.group_id, {"members": {}, "messages": []})
                views[name] = {message["event_id"]: message for message in view["messages"]}
                if view["members"] != roles:
                    yield f"{name} shows members {view['members']}, expected {roles}"
        for (name, first), (other_name, second) in combinations(views.items(), 2):
            if [item for item in first if item in second] != [x for x in second if x in first]:
                yield f"{name} and {other_name} order the group of {group.admin} differently"
            elif first.keys() == second.keys() and first != second:
                event_id = next(item for item in first if first[item] != second[item])
                yield f"{name} shows {first[event_id]}, but {other_name} {second[event_id]}"


RULES: dict[str, Callable[[History], Iterator[str]]] = {
    "coverage": check_coverage,
    "responses": check_responses,
    "receipts": check_receipts,
    "saving": check_saving,
    "refusal": check_refusal,
    "no-loss": check_no_loss,
    "dependencies-first": check_dependencies_first,
    "event-states": check_event_states,
    "at-most-once": check_at_most_once,
    "append-only": check_append_only,
    "durability": check_durability,
    "integrity": check_integrity,
    "removal": check_removal,
    "revocation": check_revocation,
    "binding": check_binding,
    "quorum": check_quorum,
    "hold": check_hold,
    "marks": check_marks,
    "corrections": check_corrections,
    "erasure": check_erasure,
    "enrollment": check_enrollment,
    "directory": check_directory,
    "admission": check_admission,
    "rotation": check_rotation,
    "ten-seconds": check_ten_seconds,
    "convergence": check_convergence,
}
