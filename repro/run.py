#!/usr/bin/env python3
"""Runs the reproduction scripts, and prints one line for each. Exits 1 unless all of them pass.

Run it from the project's root, as root. Arguments select scripts by a substring of `area/name`.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
VERDICTS = {0: "passes", 1: "FAILS", 2: "SET-UP FAILED"}


def list_scripts(patterns: list[str]) -> list[Path]:
    """Return the scripts that have a report beside them."""
    paths = [path for suffix in ("py", "mjs") for path in DIRECTORY.glob(f"*/*.{suffix}")]
    paths = [path for path in sorted(paths) if path.with_suffix(".md").exists()]
    return [
        path for path in paths if any(pattern in get_name(path) for pattern in patterns or [""])
    ]


def get_name(path: Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def run_script(path: Path, arguments: argparse.Namespace) -> bool:
    command = [sys.executable, "-B", str(path)] if path.suffix == ".py" else ["node", str(path)]
    command += ["--control"] if arguments.control else []
    start_time = time.monotonic()
    options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(
        command, text=True, errors="replace", start_new_session=True, **options
    ) as process:
        try:
            output, _ = process.communicate(timeout=arguments.timeout)
            verdict = VERDICTS.get(process.returncode, f"EXIT {process.returncode}")
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGTERM)  # The scripts stop their processes on SIGTERM.
            output, verdict = process.communicate()[0], "TIMEOUT"
    last_line = (output.strip().splitlines() or [""])[-1][:200]
    print(
        f"{verdict}\t{get_name(path)}\t{time.monotonic() - start_time:.0f} s\t{last_line}",
        flush=True,
    )
    return verdict == VERDICTS[0]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=600, help="seconds per script")
    arguments = parser.parse_args()
    scripts = list_scripts(arguments.patterns)
    if not scripts:
        parser.error(f"no script matches {arguments.patterns}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda path: run_script(path, arguments), scripts))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
