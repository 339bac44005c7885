"""A small record that satisfies every rule, for the tests to corrupt."""

from check.population import Device, Group, Population, Role
from check.record import Json

GROUP_ID = "create"
ROLES: list[Role] = ["admin", "linker", "guest", "witness", "spare"]
POPULATION = Population(
    [
        Device(role, role, index % 2, "linker" if role == "spare" else role, role, "")
        for index, role in enumerate(ROLES)
    ],
    [Group(GROUP_ID, "admin", ["admin", "linker", "witness"])],
)

# Event ID -> kind and dependencies. The guest is a member under key2 only, and the spare device
# is revoked between key3 and key4.
EVENTS = {
    "create": ("create", []),
    "key1": ("key", ["create"]),
    "first": ("message", ["key1"]),
    "add": ("membership", ["key1"]),
    "key2": ("key", ["add"]),
    "reply": ("message", ["key2", "first"]),
    "remove": ("membership", ["key2"]),
    "key3": ("key", ["remove"]),
    "third": ("message", ["key3"]),
    "key4": ("key", ["key3"]),
    "last": ("message", ["key4"]),
}
# Event ID -> sender and readers.
MESSAGES = {
    "first": ("admin", ["admin", "linker", "spare", "witness"]),
    "reply": ("guest", ["guest", "admin", "linker", "spare", "witness"]),
    "third": ("admin", ["admin", "linker", "spare", "witness"]),
    "last": ("linker", ["linker", "admin", "witness"]),
}
# Event ID -> the request that creates it, as device, action and target.
CHANGES = {
    "key1": ("linker", "link", "spare"),
    "add": ("admin", "add", "guest"),
    "remove": ("admin", "remove", "guest"),
    "key4": ("linker", "revoke", "spare"),
}
END_TIME = 1000


def get_text(event_id: str) -> str:
    return event_id.ljust(16, "0")


def build_message(event_id: str) -> Json:
    return {
        "event_id": event_id,
        "author_user_id": MESSAGES[event_id][0],
        "text": get_text(event_id),
        "parent": "first" if event_id == "reply" else None,
        "after_removal": False,
    }


def build_entry(device: str, event_id: str) -> Json:
    kind, dependencies = EVENTS[event_id]
    is_readable = kind != "message" or device in MESSAGES[event_id][1]
    change = {"action": "grant" if event_id == "add" else "remove", "user_id": "guest"}
    return {
        "sequence": list(EVENTS).index(event_id) + 1,
        "change": "applied" if is_readable else "opaque",
        "event_id": event_id,
        "kind": kind,
        "group_id": GROUP_ID,
        "dependencies": list(dependencies),
        **({"membership": {"changes": [change]}} if kind == "membership" else {}),
    }


def build_snapshot(device: str, phase: str) -> Json:
    feed = [build_entry(device, event_id) for event_id in EVENTS]
    applied_count = sum(entry["change"] == "applied" for entry in feed)
    status = dict.fromkeys(["held", "rejected", "expired", "pending", "unsaved"], 0)
    group = {
        "members": {"admin": "admin", "linker": "member", "witness": "member"},
        "messages": [build_message(item) for item in MESSAGES if device in MESSAGES[item][1]],
    }
    return {
        "phase": phase,
        "first_sequence": len(feed),
        "groups": {GROUP_ID: group},
        "status": {**status, "applied": applied_count, "opaque": len(feed) - applied_count},
        "feed": feed,
    }


def build_record() -> list[Json]:
    """Event n happens at 50 n seconds, and reaches every device one second later."""
    lines: list[Json] = []

    def append(line_type: str, time: float, device: str, **fields: object) -> None:
        lines.append({"type": line_type, "time": time, "device": device, **fields})

    for device in ROLES:
        append("up", 1, device)
    for sequence, event_id in enumerate(EVENTS, start=1):
        time = 50 * sequence
        if event_id in CHANGES:
            author, action, target = CHANGES[event_id]
            change = {"action": action, "target": target, "change_id": event_id}
            change |= {"group_id": GROUP_ID} if author == "admin" else {}
            append("change", time, author, sequence=sequence - 1, **change)
            append("changed", time + 1, author, sequence=sequence, change_id=event_id)
            append("pending", time + 2, author, start=time + 2, target_ids=[])
        if event_id in MESSAGES:
            sender, readers = MESSAGES[event_id]
            text, parent = get_text(event_id), build_message(event_id)["parent"]
            append("send", time, sender, key=text, group_id=GROUP_ID, text=text, parent=parent)
            append("accept", time, sender, key=text, operation_id=event_id)
            operation = {"state": "saved", "event_id": event_id, "relays": ["east", "west"]}
            append("operation", time + 1, sender, operation_id=event_id, **operation)
            for reader in readers:
                message = build_message(event_id)
                append("shown", time + 1, reader, group_id=GROUP_ID, message=message)
        for device in ROLES:
            append("feed", time + 1, device, entry=build_entry(device, event_id))
    entries = [[index + 1, "applied", event_id] for index, event_id in enumerate(EVENTS)]
    operations = {"third": {"state": "saved", "event_id": "third"}}
    append("recovery", 700, "admin", sequence=len(EVENTS), entries=entries, operations=operations)
    for request_kind in ("create", "add"):
        request = {"request_kind": request_kind, "group_id": "trial", "start": 20, "end": 21}
        result = {"is_connected": True, "live_kinds": ["key", "message"], "revoked_kinds": []}
        lines.append({"type": "admission", "time": 22, **request, **result})
    lines.append({"type": "fault", "time": 30, "end": 40, "description": "fill", "is_full": True})
    counts = {"line_count": 11, "event_count": 11, "accepted": 1, "duplicate": 10, "invalid": 0}
    append("import", END_TIME, "guest", **counts)
    for device in ROLES:
        for phase in ["audit"] if device == "witness" else ["settled", "imported"]:
            append("snapshot", END_TIME, device, **build_snapshot(device, phase))
    return lines
