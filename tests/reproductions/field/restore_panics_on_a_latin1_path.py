"""`hoska restore` and `hoska network` panic if a path is not valid UTF-8.

The script accepts success, or a documented error that creates nothing. `--control` uses the same
name in UTF-8.
"""

import os
import subprocess

from support.client import Environment
from support.common import IS_CONTROL
from support.field import create_backup, create_user, run_scenario

DIRECTORY_NAME = "Données".encode("utf-8" if IS_CONTROL else "latin-1")


def run_commands(environment: Environment):
    device, recovery_key = create_user(environment.start_cluster(), "sender")
    backup_directory = create_backup(device)
    parent_directory = os.path.join(os.fsencode(environment.root), DIRECTORY_NAME)
    os.mkdir(parent_directory)
    commands = {
        "restore": ["restore", backup_directory],
        "network create": [
            "network",
            "create",
            "127.0.0.1:7001",
            "127.0.0.1:7002",
            "127.0.0.1:7003",
        ],
    }
    failures = {}
    for name, arguments in commands.items():
        data_directory = os.path.join(parent_directory, name.encode())
        command = [environment.binary, *arguments, "--data-dir", data_directory]
        result = subprocess.run(
            command, input=recovery_key.encode(), capture_output=True, timeout=30
        )
        has_files = os.path.isdir(data_directory) and bool(os.listdir(data_directory))
        if result.returncode != 0 and (has_files or result.returncode not in range(1, 8)):
            print(result.stderr.decode(errors="replace").strip().splitlines()[0])
            failures[name] = {"exit_code": result.returncode, "has_created_files": has_files}
    return {}, failures


run_scenario(run_commands)
