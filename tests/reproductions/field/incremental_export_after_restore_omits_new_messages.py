"""After a restore, `hoska export --after N` with the last printed N omits the messages that it has
just sealed.

The script passes if the file has the message, or if the export fails and so tells the user.
`--control` continues on the original device.
"""

import json

from support.client import Environment
from support.common import IS_CONTROL
from support.field import create_backup, create_user, restore_backup, run_cli, run_scenario

TEXT = "We need insulin"


def run_export(environment: Environment):
    cluster = environment.start_cluster()
    (upriver, recovery_key), (town, _) = (
        create_user(cluster, "upriver"),
        create_user(cluster, "town"),
    )
    run_cli(upriver, "group", "create", "Water", run_cli(town, "me", "--contact").stdout.strip())
    backup_directory = create_backup(upriver)
    for index in range(20):
        run_cli(upriver, "send", "Water", f"Report {index}")
    monday, tuesday = environment.root / "monday.ndjson", environment.root / "tuesday.ndjson"
    sequence = json.loads(run_cli(upriver, "--json", "export", monday).stdout)["sequence"]
    run_cli(town, "import", monday)

    if not IS_CONTROL:
        upriver = restore_backup(environment, backup_directory, recovery_key)
    run_cli(upriver, "send", "Water", TEXT, "--urgent")
    export = run_cli(upriver, "export", tuesday, "--after", sequence, check=False)
    print(
        f"export --after {sequence} exited with code {export.returncode}: "
        f"{(export.stdout + export.stderr).strip()}"
    )
    if export.returncode != 0:
        return "an error or the message", "an error or the message"
    imported = run_cli(town, "--json", "import", tuesday, check=False)
    print(f"import exited with code {imported.returncode}: {imported.stdout.strip()}")
    # The next export continues from the sequence that this one has printed.
    next_sequence = export.stdout.rstrip(".\n").rpartition(" ")[2]
    run_cli(upriver, "export", environment.root / "wednesday.ndjson", "--after", next_sequence)
    run_cli(town, "import", environment.root / "wednesday.ndjson", check=False)
    is_shown = TEXT in run_cli(town, "read", "Water").stdout
    return (
        "an error or the message",
        "an error or the message" if is_shown else "exit code 0 and no message in two exports",
    )


run_scenario(run_export)
