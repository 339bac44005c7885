"""With `--log-level trace`, commands must log neither the API token nor plaintext (C17).

`--control` uses the level `debug`.
"""

import json
import re

from support.client import Environment
from support.common import IS_CONTROL, run_scenario
from support.guards import run_command

GROUP_NAME, TEXT, FILE_CONTENT = (
    "Confidential group",
    "The shelter is at the old school",
    b"Confidential file " * 4,
)
HEX_DUMP_PATTERN = re.compile(rb"((?:[0-9a-f-]{4} ){7}[0-9a-f-]{4})  ")


def decode_hex_dumps(log: bytes) -> bytes:
    rows = HEX_DUMP_PATTERN.findall(log)
    return b"".join(bytes.fromhex(row.replace(b"-", b"").decode()) for row in rows)


def check_logs(environment: Environment) -> tuple[bool, str]:
    device = environment.start_cluster().create_device("alice").start()
    group_id = device.create_group(GROUP_NAME, [])
    device.wait_until_saved(device.send_message(group_id, TEXT))
    (environment.root / "input.txt").write_bytes(FILE_CONTENT)
    store = ["--data-dir", device.data_directory]
    sent = run_command(
        environment, "send", *store, group_id, "--file", "input.txt", "--wait", "--json"
    )
    options = [*store, "--log-level", "debug" if IS_CONTROL else "trace"]
    commands = [
        ["status"],
        ["read", group_id],
        ["download", group_id, json.loads(sent.stdout)["event_id"], "output.txt"],
    ]
    log = b"".join(run_command(environment, *command, *options).stderr for command in commands)
    secrets = {
        "API token": device.token.encode(),
        "group name": GROUP_NAME.encode(),
        "message text": TEXT.encode(),
        "file content": FILE_CONTENT,
    }
    content = log + decode_hex_dumps(log)
    leaked_names = [name for name, secret in secrets.items() if secret in content]
    return not leaked_names, f"expected no secret or plaintext in the log; got {leaked_names}"


run_scenario(check_logs)
