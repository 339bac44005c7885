"""A data directory that was copied before its upgrade must not send a cancelled draft.

With --control, the store is migrated before it is copied.
"""

import json
import shutil

from support.client import Environment
from support.common import run_script
from support.operator import FIXTURE_DIRECTORY, UpgradableDevice


def check_copy(environment: Environment, is_control: bool) -> str | None:
    expected = json.loads((FIXTURE_DIRECTORY / "v3/expected.json").read_bytes())
    original, copy = (
        UpgradableDevice(environment, name, environment.binary) for name in ("original", "copy")
    )
    shutil.copytree(FIXTURE_DIRECTORY / "v3/device", original.data_directory)
    if is_control:
        original.run("status")
    shutil.copytree(original.data_directory, copy.data_directory)
    original.run("cancel", expected["operation_ids"][0])
    copy.start(offline=True).import_lines(
        (FIXTURE_DIRECTORY / "v3/export.ndjson").read_bytes().splitlines()
    )
    copy.export_lines()
    texts = copy.get_texts(expected["group_id"])
    return f"expected: no text 'queued'; got: {texts}" if "queued" in texts else None


if __name__ == "__main__":
    run_script(check_copy)
