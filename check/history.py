"""Indexes a record: who sent what, what each device showed, and who was entitled to it."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from check.population import Device, Group, Population
from check.record import Json

KEY_LENGTH = 16
# The action in a feed entry -> the action of the request that causes it.
REQUEST_ACTIONS = {"grant": "add", "remove": "remove"}


def is_corrected(message: Json) -> bool:
    return any(name in message for name in ("edit", "retraction", "is_content_missing"))


def list_read_ids(message: Json) -> list[str]:
    """Return the IDs of the events that a device has decrypted to show `message`."""
    parts = [message, *(message[name] for name in ("edit", "retraction") if name in message)]
    return [part["event_id"] for part in parts]


@dataclass(eq=False)
class Send:
    """One message, edit or retraction, identified by a key that also starts its text."""

    line: Json
    operation_ids: set[str] = field(default_factory=set)
    event_ids: set[str] = field(default_factory=set)
    saved_time: float = inf
    # When it was first seen refused or failed.
    failure_time: float = inf
    # The sender's store was replaced by a copy from before this send was saved.
    is_rolled_back: bool = False

    @property
    def has_failed(self) -> bool:
        return self.failure_time < inf

    @property
    def is_refused(self) -> bool:
        """Whether the call itself failed, rather than an accepted operation."""
        return self.has_failed and not self.operation_ids

    @property
    def is_correction(self) -> bool:
        return "target" in self.line

    @property
    def is_retraction(self) -> bool:
        return self.is_correction and self.line["text"] is None


@dataclass
class Change:
    """A request to add, remove, link or revoke. Without a response, `end_time` is infinite."""

    line: Json
    end_time: float = inf
    # The last feed sequence at which its event may appear.
    end_sequence: float = inf


class History:
    def __init__(self, population: Population, lines: list[Json]) -> None:
        self.population = population
        self.devices = {device.name: device for device in population.devices}
        self.lines: dict[str, list[Json]] = defaultdict(list)
        self.lines_by_device: dict[str, list[Json]] = defaultdict(list)
        for line in lines:
            self.lines[line["type"]].append(line)
            if "device" in line:
                self.lines_by_device[line["device"]].append(line)
        self.sends = {line["key"]: Send(line) for line in self.lines["send"]}
        self.changes = {line["change_id"]: Change(line) for line in self.lines["change"]}
        for line in self.lines["changed"]:
            change = self.changes[line["change_id"]]
            change.end_time = line["time"]
            # An addition waits for a sync and for earlier drafts. A removal never does.
            if not (line.get("is_queued") and change.line["action"] == "add"):
                change.end_sequence = line["sequence"]
        self._index_automatic_approvals()
        self.end_time = lines[-1]["time"] if lines else 0
        self._changes_by_target: dict[tuple[str, str], list[Change]] = defaultdict(list)
        for change in self.changes.values():
            self._changes_by_target[change.line["action"], change.line["target"]].append(change)
        self._index_feeds(lines)
        self._index_operations()
        self._index_views()

    def _index_automatic_approvals(self) -> None:
        """The application to an automatic link stands for its admin's request."""
        for line in self.lines["application"]:
            name = line["device"]
            link = self.population.get_link(self.devices[name])
            if link.is_automatic:
                request = {"change_id": name, "device": link.admin, "sequence": 0, "action": "add"}
                subject = {"group_id": link.group_id, "target": name}
                self.changes[name] = Change({**line, **request, **subject})

    def _index_feeds(self, lines: list[Json]) -> None:
        # A rollback forks a device's feed, so each device has a list of them, the newest last.
        self.streamed_feeds: dict[str, list[list[Json]]] = {name: [[]] for name in self.devices}
        for line in lines:
            if line["type"] == "feed":
                self.streamed_feeds[line["device"]][-1].append(line["entry"])
            elif line["type"] == "rollback":
                forks = self.streamed_feeds[line["device"]]
                forks.append([item for item in forks[-1] if item["sequence"] <= line["sequence"]])
        self.feeds = [(name, feed) for name, forks in self.streamed_feeds.items() for feed in forks]
        self.feeds += [(line["device"], line["feed"]) for line in self.lines["snapshot"]]
        self.events: dict[str, Json] = {}
        for _, feed in self.feeds:
            for entry in feed:
                if entry["change"] == "applied":
                    self.events.setdefault(entry["event_id"], entry)
        key_ids = {item for item, entry in self.events.items() if entry["kind"] == "key"}
        self._keys = {
            event_id: [item for item in entry["dependencies"] if item in key_ids]
            for event_id, entry in self.events.items()
        }

    def _index_operations(self) -> None:
        self.sends_by_operation: dict[str, Send] = {}
        for line in self.lines["accept"]:
            self.sends[line["key"]].operation_ids.add(line["operation_id"])
            self.sends_by_operation[line["operation_id"]] = self.sends[line["key"]]
        for line in self.lines["refusal"]:
            if not self.sends[line["key"]].operation_ids:
                self.sends[line["key"]].failure_time = line["time"]
        for line in self.lines["operation"]:
            send = self.sends_by_operation[line["operation_id"]]
            if line["state"] == "failed":
                send.failure_time = min(send.failure_time, line["time"])
            if line["event_id"] is not None:
                send.event_ids.add(line["event_id"])
            if line["state"] == "saved":
                send.saved_time = min(send.saved_time, line["time"])
        for line in self.lines["backlog"]:
            for operation_id in line["saved_ids"]:
                # An operation that has vanished is not listed either, and is never seen as saved.
                if (send := self.sends_by_operation[operation_id]).saved_time < inf:
                    send.saved_time = min(send.saved_time, line["time"])
        for line in self.lines["rollback"]:
            for send in self.sends.values():
                if send.line["device"] == line["device"] and send.line["time"] < line["time"]:
                    send.is_rolled_back |= send.saved_time > line["backup_time"]
        for _, _, message in self.list_shown_messages():
            if (source := self.get_text_source(message)) is not None:
                source.event_ids.add(message.get("edit", message)["event_id"])
        self.sends_by_event = {
            item: send for send in self.sends.values() for item in send.event_ids
        }
        self._corrections: dict[Send | None, list[Send]] = defaultdict(list)
        for send in self.sends.values():
            if send.is_correction and (target := self.get_target(send)):
                self._corrections[target].append(send)

    def _index_views(self) -> None:
        """Find the request behind each membership event, and the members in each event's past.

        One admin changes a group's members, with one open request per guest, so its feed orders
        them. An event that matches no request entitles nobody.
        """
        # One event can carry out several requests.
        self.membership_changes: list[tuple[str, Change]] = []
        for group in self.population.groups:
            requests = [c for c in self.changes.values() if c.line["device"] == group.admin]
            matched_ids = set()
            for entry in self.streamed_feeds[group.admin][-1]:
                if entry["kind"] == "membership" and entry["group_id"] == group.group_id:
                    for item in entry.get("membership", {}).get("changes", []):
                        request = self._find_request(entry, item, requests)
                        if request and request.line["change_id"] not in matched_ids:
                            matched_ids.add(request.line["change_id"])
                            self.membership_changes.append((entry["event_id"], request))
        # `events` is in dependency order, unless a feed breaks the rule that says so.
        self.pasts: dict[str, frozenset[str]] = {}
        for event_id, entry in self.events.items():
            if entry["kind"] in ("key", "membership"):
                pasts = [self.pasts.get(item, frozenset()) for item in entry["dependencies"]]
                self.pasts[event_id] = frozenset([event_id]).union(*pasts)
        self._views = {
            event_id: self.compute_members(self.events[event_id]["group_id"], past)
            for event_id, past in self.pasts.items()
        }

    def _find_request(self, entry: Json, item: Json, requests: list[Change]) -> Change | None:
        """Return the latest request for the change `item`, if `entry` is in its window."""
        subject = (REQUEST_ACTIONS.get(item["action"]), item["user_id"])
        earlier = [
            request
            for request in requests
            if request.line["sequence"] < entry["sequence"]
            and (request.line["action"], self.devices[request.line["target"]].user_id) == subject
        ]
        return earlier[-1] if earlier and entry["sequence"] <= earlier[-1].end_sequence else None

    def compute_members(self, group_id: str, past: frozenset[str] | None = None) -> set[str]:
        """Return the user IDs after the membership events in `past`, or after all of them."""
        members = set(self.get_group(group_id).initial_user_ids)
        for event_id, change in self.membership_changes:
            if change.line["group_id"] == group_id and (past is None or event_id in past):
                update = members.add if change.line["action"] == "add" else members.discard
                update(self.devices[change.line["target"]].user_id)
        return members

    def list_keys(self, event_id: str) -> list[str]:
        return self._keys.get(event_id, [])

    def get_key_past(self, event_id: str) -> frozenset[str]:
        keys = self.list_keys(event_id)
        return self.pasts[keys[0]] if keys else frozenset()

    def is_entitled(self, device: Device, event_id: str) -> bool:
        return any(device.user_id in self._views[key] for key in self.list_keys(event_id))

    def get_group(self, group_id: str) -> Group:
        return next(group for group in self.population.groups if group.group_id == group_id)

    def get_sender(self, send: Send) -> Device:
        return self.devices[send.line["device"]]

    def get_text_source(self, message: Json) -> Send | None:
        """Return the message or edit that has supplied the text of `message`."""
        return self.sends.get((message["text"] or "")[:KEY_LENGTH])

    def get_send(self, message: Json) -> Send | None:
        if is_corrected(message):
            return self.sends_by_event.get(message["event_id"])
        return self.get_text_source(message)

    def get_target(self, correction: Send) -> Send | None:
        return self.sends_by_event.get(correction.line["target"])

    def list_corrections(self, event_id: str | None) -> list[Send]:
        """Return the requests to correct the message `event_id`, or another copy of it."""
        return self._corrections.get(self.sends_by_event.get(event_id or ""), [])

    def list_changes(self, action: str, device: Device) -> list[Change]:
        return self._changes_by_target[action, device.name]

    def is_live(self, device: Device) -> bool:
        """Return whether `device` certainly belongs to its user at the end of the run."""
        is_linked = any(change.end_time < inf for change in self.list_changes("link", device))
        return device.role != "spare" or (is_linked and not self.list_changes("revoke", device))

    def list_member_groups(self, device: Device) -> list[str]:
        """Return the IDs of the groups to which `device` belongs at the end."""
        group_ids = [group.group_id for group in self.population.groups if self.is_live(device)]
        return [item for item in group_ids if device.user_id in self.compute_members(item)]

    def list_snapshots(self, *phases: str) -> list[Json]:
        return [line for line in self.lines["snapshot"] if line["phase"] in phases]

    def list_shown_messages(self) -> Iterator[tuple[Device, str, Json]]:
        """Yield the device, group ID and message for every message that a device could read."""
        for line in self.lines["shown"]:
            yield self.devices[line["device"]], line["group_id"], line["message"]
        for line in self.lines["snapshot"]:
            for group_id, group in line["groups"].items():
                for message in group["messages"]:
                    if message["text"] is not None or is_corrected(message):
                        yield self.devices[line["device"]], group_id, message
