"""What the users of one device do: send, reply, change members, link and revoke."""

import random
import secrets

from check.client import ApiError, UnreachableError
from check.population import Population
from check.record import Json
from check.recorder import DeviceRecorder

MEMBERSHIP_INTERVAL_S = 3.0
REPLY_PROBABILITY = 0.3
REPEAT_PROBABILITY = 0.05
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
        if self._recorder.device.role == "admin":
            self._recorder.start_loop(self._change_member, MEMBERSHIP_INTERVAL_S)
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
            if error.status != 403:
                raise
            self._recorder.record("refusal", key=key)
            return
        self._recorder.record_operation("accept", operation_id, key=key)
        self._recorder.open_operations.setdefault(operation_id, "queued")
        if self._generator.random() < REPEAT_PROBABILITY:
            self._unanswered = request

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
