"""Records how saturated the machine and the recorder are, to tell that from a late product."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from check.record import RecordWriter

SAMPLE_INTERVAL_S = 1.0
PRESSURE_DIRECTORY = Path("/proc/pressure")


def read_stall_seconds(resource: str) -> float:
    """Return the total time in which some process has waited for `resource`, or 0 if unknown."""
    try:
        line = (PRESSURE_DIRECTORY / resource).read_text().splitlines()[0]
    except OSError:
        return 0
    return int(line.rpartition("total=")[2]) / 1e6


@contextmanager
def record_machine_load(writer: RecordWriter) -> Iterator[None]:
    stopped = threading.Event()

    def record_samples() -> None:
        while True:
            start, totals = time.time(), {it: read_stall_seconds(it) for it in ("cpu", "io")}
            if stopped.wait(SAMPLE_INTERVAL_S):
                return
            duration_s = time.time() - start
            ratios = {it: (read_stall_seconds(it) - totals[it]) / duration_s for it in totals}
            writer.append("machine", lag_s=duration_s - SAMPLE_INTERVAL_S, **ratios)

    threading.Thread(target=record_samples, daemon=True).start()
    try:
        yield
    finally:
        stopped.set()
