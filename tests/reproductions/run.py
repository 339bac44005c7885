#!/usr/bin/env python3
"""Runs the reproduction scripts, and compares each result with `expectations.toml`.

Run it from the project's root, as root. Arguments select scripts by a substring of `area/name`.
It exits with 1 if any result is unexpected. A failed set-up or a timeout always is.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
PASSES, FAILS = "passes", "FAILS"
VERDICTS = {0: PASSES, 1: FAILS, 2: "SET-UP FAILED"}
# Scripts reuse the ports of the processes that they restart, which a concurrent one could take.
NAMESPACE_PREFIX = ["unshare", "--net", "sh", "-c", 'ip link set lo up || exit 2; exec "$@"', "sh"]
BROKEN_SCRIPT_PATTERN = re.compile(r"^(Import|ModuleNotFound|Name|Reference|Syntax)Error", re.M)


def list_scripts() -> dict[str, Path]:
    """Return the scripts that have a report beside them, by `area/name`."""
    paths = [path for suffix in ("py", "mjs") for path in DIRECTORY.glob(f"*/*.{suffix}")]
    paths = [path for path in sorted(paths) if path.with_suffix(".md").exists()]
    return {f"{path.parent.name}/{path.stem}": path for path in paths}


def run_script(path: Path, is_control: bool, timeout_s: float) -> tuple[str, str]:
    """Return the verdict and the output."""
    command = [sys.executable, "-B", str(path)] if path.suffix == ".py" else ["node", str(path)]
    with subprocess.Popen(
        NAMESPACE_PREFIX + command + (["--control"] if is_control else []),
        env={**os.environ, "PYTHONPATH": str(DIRECTORY)},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        start_new_session=True,
    ) as process:
        try:
            output, _ = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGTERM)  # The scripts stop their processes on SIGTERM.
            return "TIMEOUT", process.communicate()[0]
        # An interpreter exits with 1 for a broken script too, which must not count as its bug.
        if process.returncode == 1 and BROKEN_SCRIPT_PATTERN.search(output):
            return VERDICTS[2], output
        return VERDICTS.get(process.returncode, f"EXIT {process.returncode}"), output


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=[""])
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--ci", action="store_true", help="run only the scripts in the lists")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=900, help="seconds per script")
    arguments = parser.parse_args()
    scripts = list_scripts()
    expectations = tomllib.loads((DIRECTORY / "expectations.toml").read_text())
    listed_names = {name for names in expectations.values() for name in names}
    if unknown := listed_names - scripts.keys():
        parser.error(f"expectations.toml lists unknown scripts: {unknown}")
    names = [name for name in scripts if any(pattern in name for pattern in arguments.patterns)]
    names = [name for name in names if name in listed_names or not arguments.ci]
    if not names:
        parser.error(f"no script matches {arguments.patterns}")

    def check_script(name: str) -> bool:
        expected = {PASSES}
        if not arguments.control and name in expectations["failing"]:
            expected = {FAILS}
        elif not arguments.control and name in expectations["racy"]:
            expected = {PASSES, FAILS}
        start_time = time.monotonic()
        verdict, output = run_script(scripts[name], arguments.control, arguments.timeout)
        duration_s, lines = time.monotonic() - start_time, output.strip().splitlines() or [""]
        note = "as expected" if verdict in expected else "UNEXPECTED"
        details = lines[-1][:200] if verdict in expected else "\n\t\t".join(lines[-12:])
        print(f"{verdict}\t{name}\t{duration_s:.0f} s\t{note}\t{details}", flush=True)
        return verdict in expected

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_script, names))
    print(f"{results.count(True)} passed, {results.count(False)} failed, ", end="")
    print(f"{len(scripts) - len(names)} not run")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
