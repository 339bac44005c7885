#!/usr/bin/env python3
"""`hoska restore` must refuse a file with a long age header promptly. With --control, the header is
short.
"""

import subprocess

from support.client import Environment
from support.common import IS_CONTROL, run_scenario
from support.libraries import MEMORY_LIMIT_PREFIX

LINE_COUNT = 10 if IS_CONTROL else 64_000
TIMEOUT_S = 30


def run(environment: Environment) -> tuple[bool, str]:
    backup_directory = environment.allocate_path("backup")
    backup_directory.mkdir()
    content = b"age-encryption.org/v1\n-> X25519\n" + (b"A" * 64 + b"\n") * LINE_COUNT
    (backup_directory / "device.db.age").write_bytes(content)
    command = [
        *MEMORY_LIMIT_PREFIX,
        environment.binary,
        "restore",
        "--data-dir",
        str(environment.allocate_path("store")),
    ]
    try:
        exit_code = subprocess.run(
            [*command, str(backup_directory)], input=b"", capture_output=True, timeout=TIMEOUT_S
        ).returncode
    except subprocess.TimeoutExpired:
        exit_code = None
    outcome = f"no exit within {TIMEOUT_S} s" if exit_code is None else f"exit code {exit_code}"
    return (
        exit_code == 2,
        f"expected exit code 2 for a damaged backup of {len(content)} bytes; got {outcome}",
    )


run_scenario(run)
