"""What the users of one device do: send, reply, correct, change members, link and revoke."""

import random
import secrets
from functools import partial

from check.client import ApiError, UnreachableError
from check.population import Link, Population
from check.record import Json
from check.recorder import DeviceRecorder

MEMBERSHIP_INTERVAL_S = 3.0
DECISION_INTERVAL_S = 1.0
REPLY_PROBABILITY = 0.3
REPEAT_PROBABILITY = 0.05
SENDS_PER_CORRECTION = 5
# A foreign edit is never permitted, and a foreign retraction only to the group's admin.
CORRECTION_WEIGHTS = {"edit": 8, "retraction": 6, "foreign edit": 1, "foreign retraction": 5}
TEXT_SUFFIXES = ("", " water at the north gate", ' "ü\\ 水\n\t🚑', " " + "x" * 300)


class Workload:
    """Keeps no state that the device does not have, so it can restart after a power loss."""

    def __init__(self, recorder: DeviceRecorder, population: Population, seed: int) -> None:
        self._recorder = recorder
        self._population = population
        self._generator = random.Random(f"{seed} {recorder.device.name}")
        # A send whose response was lost, to be repeated with the same idempotency key.
        self._unanswered: tuple[str, Json] | None = None
        self._rollback_count = 0

    def start_loops(self, send_interval_s: float, link_interval_s: float) -> None:
        self._recorder.start_loop(self._send_message, send_interval_s)
        self._recorder.start_loop(self._correct_message, send_interval_s * SENDS_PER_CORRECTION)
        if self._recorder.device.role == "admin":
            self._recorder.start_loop(self._change_member, MEMBERSHIP_INTERVAL_S)
        for link in self._population.links:
            if link.admin == self._recorder.device.name and not link.is_automatic:
                self._recorder.start_loop(partial(self._decide_request, link), DECISION_INTERVAL_S)
        if self._recorder.device.role == "linker":
            self._recorder.start_loop(self._change_device, link_interval_s)

    def _draft_message(self) -> tuple[str, Json] | None:
        groups = self._recorder.client.get_json("/v1/groups")["groups"]
        group_ids = sorted(group["group_id"] for group in groups if group["is_member"])
        if not group_ids:
            return None
        # The first group is hot, so that it also rotates its key by message count.
        group_id = self._generator.choice([group_ids[0], *group_ids])
        key = secrets.token_hex(8)
        body: Json = {"text": key + self._generator.choice(TEXT_SUFFIXES), "parent": None}
        parents = list(self._recorder.recent_event_ids[group_id])
        if parents and self._generator.random() < REPLY_PROBABILITY:
            body["parent"] = self._generator.choice([parents[-1], self._generator.choice(parents)])
        self._recorder.record("send", key=key, group_id=group_id, **body)
        return group_id, {**body, "idempotency_key": key}

    def _send_message(self) -> None:
        if self._rollback_count != self._recorder.rollback_count:
            # The restored store has forgotten the idempotency key.
            self._rollback_count, self._unanswered = self._recorder.rollback_count, None
        request = self._unanswered or self._draft_message()
        if request is None:
            return
        group_id, body = request
        key = body["idempotency_key"]
        self._unanswered = None
        try:
            path = f"/v1/groups/{group_id}/messages"
            operation_id = self._recorder.client.request_json("POST", path, body)["operation_id"]
        except UnreachableError:
            self._unanswered = request
            raise
        except ApiError as error:
            self._record_refusal(key, error)
            return
        self._record_acceptance(key, operation_id)
        if self._generator.random() < REPEAT_PROBABILITY:
            self._unanswered = request

    def _record_refusal(self, key: str, error: ApiError) -> None:
        if error.status not in (403, 409):
            raise error
        self._recorder.record("refusal", key=key, message=str(error))

    def _record_acceptance(self, key: str, operation_id: str) -> None:
        self._recorder.record_operation("accept", operation_id, key=key)
        self._recorder.open_operations.setdefault(operation_id, "queued")

    def _list_correction_targets(self, kind: str) -> list[tuple[str, str]]:
        """Only the sending device edits a message, so the order of its edits is known."""
        recorder = self._recorder
        if not kind.startswith("foreign"):
            return list(recorder.device_messages if kind == "edit" else recorder.user_messages)
        own_ids = [
            it.group_id for it in self._population.groups if it.admin == recorder.device.name
        ]
        group_ids = own_ids or list(recorder.recent_event_ids)
        return [(it, target) for it in group_ids for target in list(recorder.recent_event_ids[it])]

    def _correct_message(self) -> None:
        """A correction has no idempotency key, so one without a response is not repeated."""
        [kind] = self._generator.choices([*CORRECTION_WEIGHTS], [*CORRECTION_WEIGHTS.values()])
        targets = self._list_correction_targets(kind)
        if not targets:
            return
        group_id, target = self._generator.choice([targets[-1], self._generator.choice(targets)])
        path = f"/v1/groups/{group_id}/messages/{target}"
        key, client = secrets.token_hex(8), self._recorder.client
        text = key + self._generator.choice(TEXT_SUFFIXES) if kind.endswith("edit") else None
        user_id = self._recorder.device.user_id
        if kind == "foreign edit" and client.get_json(path)["author_user_id"] == user_id:
            return
        fields = {"group_id": group_id, "text": text, "parent": None, "target": target}
        self._recorder.record("send", key=key, **fields)
        route, body = ("retract", None) if text is None else ("edit", {"text": text})
        try:
            operation_id = client.request_json("POST", f"{path}/{route}", body)["operation_id"]
        except ApiError as error:
            self._record_refusal(key, error)
            return
        self._record_acceptance(key, operation_id)

    def _decide_request(self, link: Link) -> None:
        """Decline the link's first applicant, and approve any other, also beyond its limit."""
        path = f"/v1/enrollment/links/{link.link_id}"
        requests = self._recorder.client.get_json(f"{path}/requests")["requests"]
        request = next((item for item in requests if item["state"] == "pending"), None)
        if request is None:
            return
        body = {"device_ids": [request["device_id"]]}
        if request["name"] == link.applicants[0]:
            self._recorder.client.request_json("POST", f"{path}/decline", body)
            return
        subject = {"group_id": link.group_id, "target": request["name"]}
        self._request_change("POST", f"{path}/approve", body, action="add", **subject)

    def _request_change(self, method: str, path: str, body: Json | None, **change: str) -> None:
        """Record the feed sequence before and after, from which the checker finds the events."""
        client = self._recorder.client
        change_id = secrets.token_hex(8)
        sequence = client.get_json("/v1/status")["sequence"]
        self._recorder.record("change", change_id=change_id, sequence=sequence, **change)
        client.request_json(method, path, body)
        is_queued = False
        if change["action"] == "add":
            queued_changes = client.get_json(f"/v1/groups/{change['group_id']}")["queued_changes"]
            target = next(d for d in self._population.devices if d.name == change["target"])
            is_queued = any(item["user_id"] == target.user_id for item in queued_changes)
        sequence = client.get_json("/v1/status")["sequence"]
        self._recorder.record(
            "changed", change_id=change_id, sequence=sequence, is_queued=is_queued
        )

    def _change_member(self) -> None:
        name = self._recorder.device.name
        group_id = next(group.group_id for group in self._population.groups if group.admin == name)
        guest = self._generator.choice(self._population.select_devices("guest"))
        group = self._recorder.client.get_json(f"/v1/groups/{group_id}")
        if any(change["user_id"] == guest.user_id for change in group["queued_changes"]):
            return
        path = f"/v1/groups/{group_id}/members"
        subject = {"group_id": group_id, "target": guest.name}
        if any(member["user_id"] == guest.user_id for member in group["members"]):
            path += f"/{guest.user_id}"
            self._request_change("DELETE", path, None, action="remove", **subject)
        else:
            body = {"contacts": [guest.introduction]}
            self._request_change("POST", path, body, action="add", **subject)

    def _change_device(self) -> None:
        """Link each spare device in turn, and revoke all but the last."""
        devices = self._recorder.client.get_json("/v1/devices")["devices"]
        is_live = {device["device_id"]: device["is_live"] for device in devices}
        spares = self._population.select_devices("spare")
        spares = [spare for spare in spares if spare.user_id == self._recorder.device.user_id]
        for spare in spares:
            if spare.device_id not in is_live:
                body = {"link_request": spare.introduction}
                self._request_change("POST", "/v1/devices", body, action="link", target=spare.name)
                return
            if is_live[spare.device_id] and spare != spares[-1]:
                path = f"/v1/devices/{spare.device_id}"
                self._request_change("DELETE", path, None, action="revoke", target=spare.name)
                return
