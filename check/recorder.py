"""Runs one `hoska device` process and records what it shows and what it says is saved."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from check.client import (
    ApiError,
    Client,
    ProcessType,
    UnreachableError,
    run_command,
    run_device,
    start_device,
)
from check.population import BACKUP_PASSPHRASE, EMPTY_BACKUP_SUFFIX, Device
from check.record import Json, RecordWriter

POLL_INTERVAL_S = 0.1
PROGRESS_INTERVAL_S = 0.5
MAX_POLLED_OPERATIONS = 30
MIN_BACKLOG_LENGTH = 10
RECOVERY_OPERATION_COUNT = 60
RECOVERY_ENTRY_COUNT = 300
RECENT_OWN_MESSAGE_COUNT = 30
MESSAGE_FIELDS = ("event_id", "author_user_id", "text", "parent", "after_removal")


def select_message_fields(message: Json) -> Json:
    fields = {field: message[field] for field in MESSAGE_FIELDS}
    for name in ("edit", "retraction"):
        if correction := message.get(name):
            fields[name] = {key: correction[key] for key in ("event_id", "user_id")}
    if message.get("is_content_missing"):
        fields["is_content_missing"] = True
    return fields


def copy_durably(source: str, destination: str) -> None:
    shutil.copy2(source, destination)
    with Path(destination).open("rb") as file:
        os.fsync(file.fileno())


@dataclass(frozen=True)
class Backup:
    directory: Path
    time: float
    sequence: int
    open_operations: dict[str, str]


class DeviceRecorder:
    client: Client
    process: "subprocess.Popen[bytes]"
    process_type: ProcessType = subprocess.Popen

    def __init__(self, binary: Path, directory: Path, device: Device, writer: RecordWriter) -> None:
        self.binary = binary
        self.device = device
        self.data_directory = directory / device.name
        self.stopped = threading.Event()
        # The last feed sequence in the record.
        self.sequence = 0
        # Operation ID -> last recorded state, for operations that are neither saved nor failed.
        self.open_operations: dict[str, str] = {}
        self.recent_event_ids: dict[str, deque[str]] = defaultdict(lambda: deque(maxlen=200))
        # The group and event ID of recent messages of this device's user, and of the device itself.
        self.user_messages: deque[tuple[str, str]] = deque(maxlen=RECENT_OWN_MESSAGE_COUNT)
        self.device_messages: deque[tuple[str, str]] = deque(maxlen=RECENT_OWN_MESSAGE_COUNT)
        self.recent_operation_ids: deque[str] = deque(maxlen=RECOVERY_OPERATION_COUNT)
        self.rollback_count = 0
        self._writer = writer
        self._refused_operation_ids: set[str] = set()
        self._unread_entries: deque[Json] = deque()
        self._snapshot_ids: set[str] = set()
        self._step_locks: list[threading.Lock] = []

    def record(self, line_type: str, **fields: object) -> None:
        self._writer.append(line_type, device=self.device.name, **fields)

    def record_operation(self, line_type: str, operation_id: str, **fields: object) -> None:
        self.record(line_type, operation_id=operation_id, **fields)
        self.recent_operation_ids.append(operation_id)

    def start_process(self) -> None:
        self._record_recovery()
        self.process, self.client = start_device(
            self.binary, self.data_directory, process_type=self.process_type
        )
        self.record("up")

    def _find_recovery_start(self) -> int:
        return max(0, self.sequence - RECOVERY_ENTRY_COUNT)

    def _record_recovery(self) -> None:
        """Read the store offline, because relays would supply again whatever a crash has lost.

        This opens a copy, so that the device itself still starts from the files of the crash.
        """
        directory = self.data_directory.with_suffix(".copy")
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(self.data_directory, directory)
        with run_device(
            self.binary, directory, "--offline", process_type=self.process_type
        ) as client:
            feed = client.list_feed(after=self._find_recovery_start())
            operation_ids = set(self.recent_operation_ids)
            self.record(
                "recovery",
                sequence=client.get_json("/v1/status")["sequence"],
                entries=[[item["sequence"], item["change"], item["event_id"]] for item in feed],
                operations={item: client.find_operation(item) for item in operation_ids},
            )
        shutil.rmtree(directory)

    def kill_process(self) -> None:
        if self.process.poll() is not None:
            self.record("error", message=f"the process exited with code {self.process.returncode}")
        self.record("down")
        self.process.kill()
        self.process.wait()

    def pause_process(self) -> None:
        self.record("down")
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        self.process.send_signal(signal.SIGCONT)
        self.record("up")

    def _suspend_loops(self) -> ExitStack:
        """Wait for the running steps, which end soon after the process does."""
        stack = ExitStack()
        for lock in self._step_locks:
            stack.enter_context(lock)
        return stack

    def _read_stored_sequence(self) -> int:
        status = run_command(self.binary, "--json", "status", "--data-dir", self.data_directory)
        return int(json.loads(status)["sequence"])

    def copy_store(self) -> Backup:
        directory = self.data_directory.with_suffix(".backup")
        self.kill_process()
        with self._suspend_loops():
            sequence = self._read_stored_sequence()
            shutil.copytree(self.data_directory, directory, copy_function=copy_durably)
            backup = Backup(directory, time.time(), sequence, dict(self.open_operations))
            self.start_process()
        return backup

    def restore_store(self, backup: Backup) -> None:
        self.kill_process()
        with self._suspend_loops():
            shutil.rmtree(self.data_directory)
            backup.directory.rename(self.data_directory)
            self._restart_from_backup(backup)

    def wipe_store(self) -> None:
        """Leave the device only its identity, without which it would be another device."""
        directory = self.data_directory.with_suffix(EMPTY_BACKUP_SUFFIX)
        self.kill_process()
        with self._suspend_loops():
            shutil.rmtree(self.data_directory)
            arguments = ["restore", "--data-dir", self.data_directory, directory]
            run_command(self.binary, *arguments, input_text=BACKUP_PASSPHRASE)
            self._restart_from_backup(Backup(directory, 0, self._read_stored_sequence(), {}))

    def _restart_from_backup(self, backup: Backup) -> None:
        self.record(
            "rollback",
            sequence=backup.sequence,
            backup_time=backup.time,
            operation_ids=list(backup.open_operations),
        )
        self.rollback_count += 1
        self.sequence = min(self.sequence, backup.sequence)
        self.open_operations = backup.open_operations
        self.recent_event_ids.clear()
        self.user_messages.clear()
        self.device_messages.clear()
        self.recent_operation_ids.clear()
        self._unread_entries.clear()
        self.start_process()

    def start_loop(self, step: Callable[[], None], interval_s: float) -> None:
        """Call `step` on a new thread, `interval_s` apart, until the recorder stops."""
        lock = threading.Lock()
        self._step_locks.append(lock)

        def run_loop() -> None:
            while not self.stopped.wait(interval_s):
                try:
                    with lock:
                        step()
                except UnreachableError:
                    time.sleep(POLL_INTERVAL_S)
                except Exception as error:
                    # A thread that ended silently would make the record look clean.
                    self.record("error", message=repr(error))

        threading.Thread(target=run_loop, daemon=True).start()

    def start_recording(self) -> None:
        self.start_process()
        self.start_loop(self._record_feed, POLL_INTERVAL_S)
        self.start_loop(self._record_progress, PROGRESS_INTERVAL_S)
        self.start_loop(self._record_messages, POLL_INTERVAL_S)
        self.start_loop(self._record_operations, POLL_INTERVAL_S)
        self.start_loop(self._record_saved_backlog, PROGRESS_INTERVAL_S)

    def stop_recording(self) -> None:
        self.stopped.set()
        self.kill_process()

    def _record_feed(self) -> None:
        """Make no other request here, or a backlog would delay the recorded delivery times."""
        for entry in self.client.follow_feed(self.sequence):
            self.record("feed", entry=entry)
            self.sequence = entry["sequence"]
            is_readable = entry["change"] in ("applied", "flagged")
            if entry["kind"] in ("message", "correction") and is_readable:
                self._unread_entries.append(entry)

    def _record_progress(self) -> None:
        """Bound the times of applied entries that `_record_feed` has not reached yet."""
        start = time.time()
        status = self.client.get_json("/v1/status")
        self.record("progress", sequence=status["sequence"])
        if self.device.role in ("admin", "linker"):
            pending = []
            if status["pending_exclusions"]:
                pending = self.client.get_json("/v1/pending-exclusions")["exclusions"]
            targets = [item.get("device_id") or item["user_id"] for item in pending]
            self.record("pending", start=start, target_ids=targets)

    def _record_messages(self) -> None:
        while self._unread_entries:
            entry = self._unread_entries.popleft()
            group_id, event_id = (
                entry["group_id"],
                entry.get("target_event_id") or entry["event_id"],
            )
            sequence = self.sequence
            try:
                message = self.client.get_json(f"/v1/groups/{group_id}/messages/{event_id}")
            except ApiError as error:
                # The target of a correction may arrive later, or be unreadable.
                if error.status == 404 and entry["kind"] == "correction":
                    continue
                raise
            fields = select_message_fields(message)
            self.record("shown", group_id=group_id, sequence=sequence, message=fields)
            if (entry["kind"], entry["change"]) == ("message", "applied"):
                self.recent_event_ids[group_id].append(event_id)
                if message["author_user_id"] == self.device.user_id:
                    self.user_messages.append((group_id, event_id))
                if message["author_device_id"] == self.device.device_id:
                    self.device_messages.append((group_id, event_id))

    def _record_operations(self) -> None:
        """Poll round-robin, so that operations that stay open do not hide later ones."""
        for operation_id, state in list(self.open_operations.items())[:MAX_POLLED_OPERATIONS]:
            operation = self.client.find_operation(operation_id)
            del self.open_operations[operation_id]
            if operation is None:
                raise LookupError(f"accepted operation {operation_id} does not exist")
            is_first_error = operation["error"] and operation_id not in self._refused_operation_ids
            if is_first_error:
                self._refused_operation_ids.add(operation_id)
            if operation["state"] != state or is_first_error:
                self.record_operation("operation", operation_id, **operation)
            if operation["state"] not in ("saved", "failed"):
                self.open_operations[operation_id] = operation["state"]

    def _record_saved_backlog(self) -> None:
        """Bound the times of the saves that `_record_operations` has not reached yet."""
        operation_ids = set(self.open_operations)
        if len(operation_ids) >= MIN_BACKLOG_LENGTH:
            for group in self.client.get_json("/v1/groups")["groups"]:
                unsaved = self.client.get_json(f"/v1/groups/{group['group_id']}/operations")
                operation_ids -= {operation["operation_id"] for operation in unsaved["operations"]}
            self.record("backlog", saved_ids=sorted(operation_ids))

    def record_snapshot(self, phase: str) -> None:
        first_sequence = self.sequence
        groups = {}
        for summary in self.client.get_json("/v1/groups")["groups"]:
            group_id = summary["group_id"]
            members = self.client.get_json(f"/v1/groups/{group_id}")["members"]
            groups[group_id] = {
                "members": {member["user_id"]: member["role"] for member in members},
                "messages": list(map(select_message_fields, self.client.list_messages(group_id))),
            }
        # The status is read last and names its sequence, so the two describe the same prefix.
        status = self.client.get_json("/v1/status")
        feed = [item for item in self.client.list_feed() if item["sequence"] <= status["sequence"]]
        self._snapshot_ids = {
            item["event_id"]
            for item in feed
            if item["kind"] in ("message", "correction") and item["change"] == "applied"
        }
        missing = self.client.get_json("/v1/held")["missing"]
        fields = {"groups": groups, "status": status, "feed": feed, "missing": missing}
        if self.device.role == "applicant":
            fields["enrollment"] = self.client.get_json("/v1/enrollment")
        self.record("snapshot", phase=phase, first_sequence=first_sequence, **fields)

    def record_export(self, export: bytes) -> None:
        """Record which events of the last snapshot `export` omits."""
        exported_ids = {json.loads(line)["id"] for line in export.splitlines()}
        self.record("export", omitted_ids=sorted(self._snapshot_ids - exported_ids))
