"""The example record, continued with corrections, an enrollment and the operator's commands."""

from check.population import Device, Link, Population
from check.record import Json
from check.tests import example_record
from check.tests.example_record import END_TIME, GROUP_ID, build_message, build_snapshot, get_text

APPLICANTS = ["joiner", "latecomer"]
POPULATION = Population(
    [
        *example_record.POPULATION.devices,
        *(Device(name, "applicant", 1, name, name, "") for name in APPLICANTS),
    ],
    example_record.POPULATION.groups,
    [Link("link", "admin", GROUP_ID, is_automatic=True, max_uses=1, applicants=APPLICANTS)],
)
MEMBERS = ["admin", "linker", "witness"]
# Event ID -> sender, target, and whether it is an edit. They follow each other from time 750.
CORRECTIONS = {
    "edit": ("linker", "last", True),
    "revision": ("linker", "last", True),
    "retraction": ("admin", "first", False),
    "moderation": ("admin", "reply", False),
}
GREETING = {**build_message("first"), "event_id": "greeting", "author_user_id": "joiner"}
GREETING["text"] = get_text("greeting")


def build_corrected_message(correction_id: str) -> Json:
    sender, target, is_edit = CORRECTIONS[correction_id]
    return {
        **build_message(target),
        "text": get_text(correction_id) if is_edit else None,
        "edit" if is_edit else "retraction": {"event_id": correction_id, "user_id": sender},
    }


def build_record() -> list[Json]:
    lines = example_record.build_record()

    def append(line_type: str, time: float, **fields: object) -> None:
        lines.append({"type": line_type, "time": time, **fields})

    def list_snapshots(device: str) -> list[Json]:
        return [line for line in lines if line["type"] == "snapshot" and line["device"] == device]

    def apply_event(device: str, time: float, event_id: str, kind: str, **fields: object) -> None:
        sequence = len(list_snapshots(device)[0]["feed"]) + 1
        entry = {"sequence": sequence, "change": "applied", "event_id": event_id, "kind": kind}
        entry |= {"group_id": GROUP_ID, **fields}
        append("feed", time, device=device, entry=entry)
        for snapshot in list_snapshots(device):
            snapshot["feed"].append(entry)
            snapshot["status"]["applied"] += 1
            snapshot["first_sequence"] = sequence

    def save_send(device: str, time: float, event_id: str, **fields: object) -> None:
        key, operation = get_text(event_id), {"device": device, "operation_id": event_id}
        append("send", time, device=device, key=key, group_id=GROUP_ID, parent=None, **fields)
        append("accept", time, key=key, **operation)
        result = {"state": "saved", "event_id": event_id, "relays": ["east", "west"]}
        append("operation", time + 1, **operation, **result)

    for index, (event_id, (sender, target, is_edit)) in enumerate(CORRECTIONS.items()):
        time = 750 + 10 * index
        text = get_text(event_id) if is_edit else None
        save_send(sender, time, event_id, text=text, target=target)
        for device in MEMBERS:
            fields = {"dependencies": ["key4"], "target_event_id": target}
            apply_event(device, time + 1, event_id, "correction", **fields)
            read = {"group_id": GROUP_ID, "message": build_corrected_message(event_id)}
            append("shown", time + 2, device=device, sequence=12 + index, **read)
            for snapshot in list_snapshots(device):
                messages = snapshot["groups"][GROUP_ID]["messages"]
                position = [message["event_id"] for message in messages].index(target)
                messages[position] = build_corrected_message(event_id)

    for name, state in zip(APPLICANTS, ("approved", "link_used_up"), strict=True):
        append("application", 800, device=name)
        append("up", 800, device=name)
        for phase in ("settled", "imported"):
            snapshot = build_snapshot("guest", phase)
            snapshot["groups"][GROUP_ID]["messages"] = []
            groups = snapshot["groups"] if state == "approved" else {}
            enrollment = {"own_request": {"state": state}, "is_applicant": state != "approved"}
            snapshot |= {"groups": groups, "enrollment": enrollment}
            append("snapshot", END_TIME, device=name, **snapshot)
    for entry in list_snapshots("joiner")[0]["feed"]:
        append("feed", 801, device="joiner", entry=entry)
    save_send("joiner", 810, "greeting", text=GREETING["text"])
    for device in [*MEMBERS, "joiner"]:
        grant = {"changes": [{"action": "grant", "user_id": "joiner"}]}
        apply_event(device, 802, "enroll", "membership", dependencies=["key4"], membership=grant)
        apply_event(device, 802, "key5", "key", dependencies=["enroll"])
        apply_event(device, 811, "greeting", "message", dependencies=["key5"])
        for snapshot in list_snapshots(device):
            snapshot["groups"][GROUP_ID]["members"]["joiner"] = "member"
            snapshot["groups"][GROUP_ID]["messages"].append(dict(GREETING))

    append("export", END_TIME, device="linker", omitted_ids=["reply"])
    append("publish", 850, is_outage=True, exit_code=6)
    status = {"is_ready": True, "directory_version": 2, "under_replicated_partition_count": 0}
    append("readiness", 860, start=855, directory_version=2, exit_code=0, statuses=[status])
    return lines
