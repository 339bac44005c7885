"""The promises about edits and retractions."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from math import inf

from check.history import History, Send
from check.record import Json


def is_by_author(history: History, correction: Send) -> bool:
    target = history.get_target(correction)
    user_id = history.get_sender(correction).user_id
    return target is not None and history.get_sender(target).user_id == user_id


def is_permitted(history: History, correction: Send) -> bool:
    """The author can edit and retract a message, and an admin can retract it."""
    group = history.get_group(correction.line["group_id"])
    is_by_admin = correction.line["device"] == group.admin
    return is_by_author(history, correction) or (correction.is_retraction and is_by_admin)


def list_retractions(history: History, event_id: str | None) -> list[Send]:
    """Return the permitted requests to retract the message `event_id`."""
    corrections = history.list_corrections(event_id)
    return [item for item in corrections if item.is_retraction and is_permitted(history, item)]


class RetractionIndex:
    """Which retractions each device may have applied by a given time.

    The recorded feed lags behind the device, so this compares feed sequences and not times.
    """

    def __init__(self, history: History) -> None:
        # The device and the send of a message -> the lowest feed sequence of its retraction.
        self._sequences: dict[tuple[str, Send | None], float] = defaultdict(lambda: inf)
        # The device -> its `progress` and `down` lines.
        self._statuses: dict[str, list[Json]] = defaultdict(list)
        # The device -> the time of each rollback, and the last sequence recorded before it.
        self._rollbacks: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for name, lines in history.lines_by_device.items():
            sequence = 0
            for line in lines:
                match line["type"]:
                    case "progress" | "down":
                        self._statuses[name].append(line)
                    case "rollback":
                        self._rollbacks[name].append((line["time"], sequence))
                        sequence = min(sequence, line["sequence"])
                    case "feed":
                        sequence = line["entry"]["sequence"]
                        if target := find_retracted_send(history, line["entry"]):
                            key = (name, target)
                            self._sequences[key] = min(self._sequences[key], sequence)

    def _find_max_sequence(self, name: str, time: float) -> float:
        """Return an upper bound of the feed sequence of the device `name` at `time`."""
        statuses = self._statuses[name]
        start = bisect(statuses, time, key=lambda line: line["time"])
        # The first status that is recorded after `time` may have been read before it.
        lines = statuses[start : start + 2]
        is_bounded = [line["type"] for line in lines] == ["progress", "progress"]
        return float(lines[1]["sequence"]) if is_bounded else inf

    def may_have_applied(self, name: str, target: Send, time: float) -> bool:
        """Return whether the device `name` may have applied a retraction of `target` by `time`."""
        max_sequence = self._find_max_sequence(name, time)
        # The next rollback can remove entries before they are recorded.
        last_recorded = next((it for start, it in self._rollbacks[name] if start > time), inf)
        sequence = min(self._sequences[name, target], last_recorded + 1)
        return sequence < inf and sequence <= max_sequence


def find_retracted_send(history: History, entry: Json) -> Send | None:
    """Return the send that the feed entry `entry` may retract."""
    if entry["kind"] != "correction":
        return None
    if correction := history.sends_by_event.get(entry["event_id"]):
        return history.get_target(correction) if correction.is_retraction else None
    # The event ID of a correction is unknown if a crash has lost the response to its request.
    return history.sends_by_event.get(entry.get("target_event_id") or "")


def is_refusal_promised(history: History, index: RetractionIndex, send: Send) -> bool:
    """A device refuses a correction of a retracted message, and a reply once it has erased it.

    The API does not show the moment of an erasure, so the applied retraction stands for it.
    """
    if not send.is_refused:
        return False
    if send.is_correction and not is_permitted(history, send):
        return True
    target_id = send.line.get("target") or send.line["parent"]
    is_requested = any(
        not retraction.is_refused and retraction.line["time"] <= send.failure_time
        for retraction in list_retractions(history, target_id)
    )
    return is_requested and index.may_have_applied(
        send.line["device"], history.sends_by_event[target_id], send.failure_time
    )


def rank_version(correction: Send) -> float:
    """A retraction outranks every edit. One device makes all edits of a message, in time order."""
    return inf if correction.is_retraction else correction.line["time"]


def check_version(history: History, message: Json, applied: list[Send]) -> Iterator[str]:
    """`applied` has the corrections of `message` that were in the feed before it was read."""
    rank, event_id = -inf, message["event_id"]
    if message.get("is_content_missing"):
        # Only an exclusion of the retractor can undo a retraction after the erasure.
        if all(history.get_sender(it).is_permanent for it in list_retractions(history, event_id)):
            yield f"{event_id} without its content, although no retraction of it was undone"
        return
    if retraction := message.get("retraction"):
        rank = inf
        user_ids = [history.get_sender(it).user_id for it in list_retractions(history, event_id)]
        if retraction["user_id"] not in user_ids:
            yield f"{event_id} as retracted by {retraction['user_id']}, who has not or may not"
        if message["text"] is not None:
            yield f"the text of the retracted message {event_id}"
    elif message.get("edit"):
        edit = history.get_text_source(message)
        if edit is None or edit not in history.list_corrections(event_id):
            yield f"{event_id} with the text {message['text']!r}, which is no edit of it"
            return
        rank = rank_version(edit)
        if edit.line["text"] != message["text"] or not is_by_author(history, edit):
            yield f"{message} for {edit.line}"
    for correction in applied:
        # Another sender's correction does not count if it is marked `after_removal`.
        if history.get_sender(correction).is_permanent and rank_version(correction) > rank:
            yield f"{event_id} without the applied correction {correction.line['key']}"


def check_corrections(history: History) -> Iterator[str]:
    """A message shows its last applied correction, and only permitted ones are accepted."""
    for key, send in history.sends.items():
        if send.is_correction and send.operation_ids and not is_permitted(history, send):
            yield f"{send.line['device']} accepted correction {key} of another user's message"
    for name, lines in history.lines_by_device.items():
        # The key of a message's send -> the feed sequence and send of each applied correction.
        applied: dict[str, list[tuple[int, Send]]] = defaultdict(list)
        for line in lines:
            reads: list[tuple[Json, float]] = []
            match line["type"]:
                case "feed":
                    index_correction(history, line["entry"], applied)
                case "rollback":
                    for pairs in applied.values():
                        pairs[:] = [pair for pair in pairs if pair[0] <= line["sequence"]]
                case "shown":
                    reads = [(line["message"], line.get("sequence", inf))]
                case "snapshot":
                    groups = line["groups"].values()
                    reads = [(it, line["first_sequence"]) for g in groups for it in g["messages"]]
            for message, sequence in reads:
                original = history.get_send(message)
                pairs = applied.get(original.line["key"], []) if original else []
                earlier = [correction for position, correction in pairs if position <= sequence]
                for violation in check_version(history, message, earlier):
                    yield f"{name} at {line['time']:.1f} shows {violation}"


def index_correction(
    history: History, entry: Json, applied: dict[str, list[tuple[int, Send]]]
) -> None:
    if (entry["kind"], entry["change"]) == ("correction", "applied"):
        correction = history.sends_by_event.get(entry["event_id"])
        if correction and (target := history.get_target(correction)):
            applied[target.line["key"]].append((entry["sequence"], correction))


def check_erasure(history: History) -> Iterator[str]:
    """A retraction erases its message unless that has a reply, and nothing else is erased."""
    parents = {history.sends_by_event.get(send.line["parent"]) for send in history.sends.values()}
    snapshots = {line["device"]: line for line in history.list_snapshots("settled")}
    for line in history.lines["export"]:
        name, omitted_ids = line["device"], set(line["omitted_ids"])
        for event_id in omitted_ids:
            target_id = history.events[event_id].get("target_event_id") or event_id
            if not list_retractions(history, target_id):
                yield f"{name} omits {event_id}, which nobody has retracted"
        # An excluded device gets no evidence from relays, and so erases nothing further.
        for group_id in history.list_member_groups(history.devices[name]):
            for message in snapshots[name]["groups"].get(group_id, {}).get("messages", []):
                is_kept = "retraction" in message and message["event_id"] not in omitted_ids
                if is_kept and history.get_send(message) not in parents:
                    yield f"{name} still exports the retracted message {message['event_id']}"
