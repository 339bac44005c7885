"""A19: with `--json`, every error must be one JSON value on standard error.

`--control` causes errors that are detected after the arguments are parsed.
"""

import json

from support.client import require
from support.clients import run_command, run_json_command, run_scenario

PARSER_ERRORS = [
    ("send", "Water", "--location", "23,81"),
    ("send", "Water", "Hello", "--parent", "1234"),
    ("group", "create", " "),
]
COMMAND_ERRORS = [("send", "Unknown", "Hello"), ("read", "Water", "--limit", "0")]


def check_errors(environment, is_control):
    device = environment.start_cluster().create_device("Sender")
    run_json_command(device, "group", "create", "Water")
    failures = []
    for arguments in COMMAND_ERRORS if is_control else PARSER_ERRORS:
        result = run_command(device, "--json", *arguments)
        require(result.returncode != 0, f"hoska {arguments} succeeded")
        try:
            json.loads(result.stderr)["error"]["code"]
        except ValueError:
            failures.append(f"{' '.join(arguments)}: {result.stderr[:50]!r}")
    return (
        ('{"error": {"code", "message"}} on standard error', "; ".join(failures))
        if failures
        else None
    )


run_scenario(check_errors)
