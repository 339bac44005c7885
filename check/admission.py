"""Repeatedly adds a new user from a contact that still has a revoked device."""

import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path

from check.client import REQUEST_TIMEOUT_S, Client, run_device, wait_until
from check.population import NETWORK_NAME, create_store
from check.record import RecordWriter

TRIAL_INTERVAL_S = 2.0
REQUEST_KINDS = ("create", "add")


class AdmissionProbe:
    """Has its own admin and groups, and a new user per trial, so only relays know a revocation."""

    def __init__(self, binary: Path, directory: Path, writer: RecordWriter) -> None:
        self._binary = binary
        self._network_file = directory / NETWORK_NAME
        self._directory = Path(tempfile.mkdtemp(prefix="admission-", dir=directory))
        self._writer = writer
        self._stopped = threading.Event()

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        thread = threading.Thread(target=self._run_trials)
        thread.start()
        try:
            yield
        finally:
            self._stopped.set()
            thread.join()

    def _run_trials(self) -> None:
        store = self._directory / "admin"
        try:
            create_store(self._binary, self._network_file, store)
            with run_device(self._binary, store) as admin:
                for request_kind in cycle(REQUEST_KINDS):
                    if self._stopped.wait(TRIAL_INTERVAL_S):
                        return
                    self._run_trial(admin, request_kind)
        except Exception as error:
            self._writer.append("error", device=self._directory.name, message=repr(error))

    def _run_trial(self, admin: Client, request_kind: str) -> None:
        live_store, revoked_store = self._directory / "live", self._directory / "revoked"
        contact = self._revoke_device(live_store, revoked_store)
        if self._stopped.is_set():
            return
        is_connected = admin.get_json("/v1/connectivity")["edge"] is not None
        start_time = time.time()
        body = {"name": "Trial", "contacts": [contact] if request_kind == "create" else []}
        group_id = admin.request_json("POST", "/v1/groups", body)["group_id"]
        if request_kind == "add":
            admin.request_json("POST", f"/v1/groups/{group_id}/members", {"contacts": [contact]})
        end_time = time.time()
        admin.request_json("POST", f"/v1/groups/{group_id}/messages", {"text": "Confidential"})
        export = admin.request_bytes("POST", "/v1/export", b"{}")
        self._writer.append(
            "admission",
            request_kind=request_kind,
            group_id=group_id,
            is_connected=is_connected,
            start=start_time,
            end=end_time,
            live_kinds=self._list_applied_kinds(live_store, export, group_id),
            revoked_kinds=self._list_applied_kinds(revoked_store, export, group_id),
        )
        shutil.rmtree(live_store)
        shutil.rmtree(revoked_store)

    def _revoke_device(self, live_store: Path, revoked_store: Path) -> str:
        """Create two sibling devices, save the revocation of one, and return the old contact."""
        create_store(self._binary, self._network_file, live_store)
        revoked = create_store(self._binary, self._network_file, revoked_store, is_sibling=True)
        with run_device(self._binary, live_store) as live:
            live.request_json("POST", "/v1/devices", {"link_request": revoked["link_request"]})
            contact: str = live.get_json("/v1/me")["contact"]
            with run_device(self._binary, revoked_store, "--offline") as sibling:
                import_events(sibling, live.request_bytes("POST", "/v1/export", b"{}"))
                if sibling.get_json("/v1/me")["user_id"] is None:
                    raise RuntimeError("importing the export did not link the sibling device")
            live.request_json("DELETE", f"/v1/devices/{revoked['device_id']}")
            while live.get_json("/v1/status")["unsaved"] and not self._stopped.wait(0.01):
                pass
        return contact

    def _list_applied_kinds(self, store: Path, export: bytes, group_id: str) -> list[str]:
        with run_device(self._binary, store, "--offline") as client:
            import_events(client, export)
            feed = [entry for entry in client.list_feed() if entry["group_id"] == group_id]
        return sorted({entry["kind"] for entry in feed if entry["change"] == "applied"})


def import_events(client: Client, export: bytes) -> None:
    client.request_bytes("POST", "/v1/import", export)
    if not wait_until(lambda: client.get_json("/v1/status")["pending"] == 0, REQUEST_TIMEOUT_S):
        raise TimeoutError(f"pending is nonzero {REQUEST_TIMEOUT_S} s after an import")
