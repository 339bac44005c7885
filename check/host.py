"""The phases of a run for the devices of one host."""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import get_args

from check.admission import AdmissionProbe
from check.client import wait_until
from check.machine import record_machine_load
from check.population import Device, Role, load_population
from check.record import RecordWriter, read_records
from check.recorder import DeviceRecorder
from check.workload import Workload

# Longer than the ten-second promise, so that whatever is missing afterwards is a violation.
SETTLE_DURATION_S = 13
IMPORT_TIMEOUT_S = 60
SETTLING_ROLES: set[Role] = set(get_args(Role)) - {"witness"}


class Host:
    _start_applicant: Callable[[Device], None]

    def __init__(self, binary: Path, directory: Path, index: int, record_path: Path) -> None:
        self.index = index
        self._binary = binary
        self._directory = directory
        self._record_path = record_path
        self._population = load_population(directory)
        self._devices = [device for device in self._population.devices if device.host == index]
        self._applicants = [device for device in self._devices if device.role == "applicant"]
        self.writer = RecordWriter(record_path)

    def _create_recorder(self, device: Device) -> DeviceRecorder:
        return DeviceRecorder(self._binary, self._directory, device, self.writer)

    def _restore_recorders(self, recorders: dict[str, DeviceRecorder]) -> None:
        """Continue from the record, which a power loss may have ended at any line."""
        lines = read_records([self._record_path])
        running_names = set()
        for line in lines:
            if line["type"] == "up":
                running_names.add(line["device"])
            elif line["type"] == "down":
                running_names.discard(line["device"])
            elif (recorder := recorders.get(line.get("device", ""))) is None:
                continue
            elif line["type"] == "feed":
                recorder.sequence = line["entry"]["sequence"]
            elif line["type"] == "accept":
                recorder.recent_operation_ids.append(line["operation_id"])
                recorder.open_operations[line["operation_id"]] = "queued"
            elif line["type"] == "operation":
                recorder.recent_operation_ids.append(line["operation_id"])
                if line["state"] in ("saved", "failed"):
                    recorder.open_operations.pop(line["operation_id"], None)
            elif line["type"] == "rollback":
                recorder.recent_operation_ids.clear()
                recorder.sequence = min(recorder.sequence, line["sequence"])
                recorder.open_operations = dict.fromkeys(line["operation_ids"], "queued")
        for name in sorted(running_names):
            self.writer.append("down", device=name, time=lines[-1]["time"] + 0.001)

    @contextmanager
    def _run_devices(self, roles: set[Role]) -> Iterator[list[DeviceRecorder]]:
        recorders = {
            device.name: self._create_recorder(device)
            for device in self._devices
            if device.role in roles
        }
        self._restore_recorders(recorders)
        with ExitStack() as stack:
            for recorder in recorders.values():
                recorder.start_recording()
                stack.callback(recorder.stop_recording)
            yield list(recorders.values())

    @contextmanager
    def run_load(
        self, send_interval_s: float, link_interval_s: float, seed: int
    ) -> Iterator[list[DeviceRecorder]]:
        """Run the workload for the duration of the context, and end it with SIGKILL."""

        def start_workload(recorder: DeviceRecorder) -> None:
            workload = Workload(recorder, self._population, seed)
            workload.start_loops(send_interval_s, link_interval_s)

        def start_applicant(device: Device) -> None:
            recorder = self._create_recorder(device)
            recorder.record("application")
            recorder.start_recording()
            stack.callback(recorder.stop_recording)
            start_workload(recorder)
            recorders.append(recorder)

        with ExitStack() as stack:
            stack.enter_context(record_machine_load(self.writer))
            recorders = stack.enter_context(self._run_devices(SETTLING_ROLES - {"applicant"}))
            for recorder in recorders:
                start_workload(recorder)
            self._start_applicant = start_applicant
            probe = AdmissionProbe(self._binary, self._directory, self.writer)
            stack.enter_context(probe.run_in_background())
            yield recorders

    def start_applicant(self) -> None:
        """During `run_load`, start the next applicant of this host, if it has one."""
        if self._applicants:
            self._start_applicant(self._applicants.pop(0))

    def run_audit(self) -> None:
        """Start only the witness, so that no device can upload what the relays have lost."""
        with self._run_devices({"witness"}) as recorders:
            time.sleep(SETTLE_DURATION_S)
            for recorder in recorders:
                recorder.record_snapshot("audit")

    def run_settlement(self, wait_for_hosts: Callable[[], None] = lambda: None) -> None:
        """Let the devices converge, then give each one all the ciphertext of its host.

        `wait_for_hosts` returns once the devices of every host run.
        """
        with self._run_devices(SETTLING_ROLES) as recorders:
            wait_for_hosts()
            time.sleep(SETTLE_DURATION_S)
            for recorder in recorders:
                recorder.record_snapshot("settled")
            exports = [item.client.request_bytes("POST", "/v1/export", b"{}") for item in recorders]
            for recorder, export in zip(recorders, exports, strict=True):
                recorder.record_export(export)
            # Copies of a key event can differ in their wraps, so one ID can have several lines.
            lines = sorted({line for export in exports for line in export.splitlines()})
            for recorder in recorders:
                import_lines(recorder, lines)
                recorder.record_snapshot("imported")


def import_lines(recorder: DeviceRecorder, lines: list[bytes]) -> None:
    """Import `lines`, kill the device as soon as that returns, and let it finish the cascade."""
    counts = json.loads(recorder.client.request_bytes("POST", "/v1/import", b"\n".join(lines)))
    recorder.kill_process()
    event_count = len({json.loads(line)["id"] for line in lines})
    recorder.record("import", line_count=len(lines), event_count=event_count, **counts)
    recorder.start_process()
    client = recorder.client
    if not wait_until(lambda: client.get_json("/v1/status")["pending"] == 0, IMPORT_TIMEOUT_S):
        recorder.record("error", message=f"pending is nonzero {IMPORT_TIMEOUT_S} s after an import")
