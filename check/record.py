"""The record: one JSON object per line, kept outside every store."""

import json
import os
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class RecordWriter:
    """Appends each line with one system call, so that threads and SIGKILL cannot split it."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def append(self, line_type: str, **fields: object) -> None:
        line = json.dumps({"type": line_type, "time": round(time.time(), 3), **fields})
        os.write(self._descriptor, line.encode() + b"\n")


def read_records(paths: Iterable[Path]) -> list[Json]:
    """Return the lines of all `paths` in time order."""
    lines = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return sorted(lines, key=lambda line: line["time"])
