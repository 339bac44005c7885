"""Faults of the device processes and stores of one host."""

import random
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from check.population import Role
from check.record import RecordWriter
from check.recorder import DeviceRecorder

FAULT_DURATION_S = 3


@contextmanager
def record_fault(
    writer: RecordWriter,
    description: str,
    relay_count: int | None = None,
    hosts: Sequence[int] = (0,),
    **fields: object,
) -> Iterator[None]:
    """`relay_count` is the number of relays that `hosts` still reach, if it is less than two."""
    time.sleep(FAULT_DURATION_S)
    start = time.time()
    yield
    sides = [] if relay_count is None else [{"hosts": list(hosts), "relay_count": relay_count}]
    fields = {"description": description, "sides": sides, **fields}
    writer.append("fault", time=start, end=time.time(), **fields)


class DeviceFaultInjector:
    def __init__(self, writer: RecordWriter, recorders: list[DeviceRecorder], seed: int) -> None:
        self._writer = writer
        self._recorders = recorders
        self._generator = random.Random(seed)

    def inject_each_fault(self) -> None:
        self.kill_devices()
        self.pause_devices()
        self.roll_back_devices()
        self.wipe_device()

    def _sample_role(self, role: Role) -> list[DeviceRecorder]:
        """Return one device with `role`, or none if the host has none."""
        candidates = [recorder for recorder in self._recorders if recorder.device.role == role]
        return self._generator.sample(candidates, min(1, len(candidates)))

    def kill_devices(self) -> None:
        with record_fault(self._writer, "kill half of the devices"):
            for recorder in self._generator.sample(self._recorders, len(self._recorders) // 2):
                recorder.kill_process()
                recorder.start_process()

    def pause_devices(self) -> None:
        recorders = self._generator.sample(self._recorders, len(self._recorders) // 3)
        with record_fault(self._writer, "pause a third of the devices"):
            for recorder in recorders:
                recorder.pause_process()
            time.sleep(FAULT_DURATION_S)
            for recorder in recorders:
                recorder.resume_process()

    def roll_back_devices(self) -> None:
        recorders = self._sample_role("guest") + self._sample_role("member")
        with record_fault(self._writer, "roll back devices"):
            backups = [recorder.copy_store() for recorder in recorders]
            time.sleep(FAULT_DURATION_S)
            for recorder, backup in zip(recorders, backups, strict=True):
                recorder.restore_store(backup)

    def wipe_device(self) -> None:
        for recorder in self._sample_role("member"):
            with record_fault(self._writer, "wipe a device"):
                recorder.wipe_store()
