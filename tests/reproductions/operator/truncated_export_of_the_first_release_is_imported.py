"""An export of release 0.1.0 that is cut at a line end must not import like a whole one.

With --control, the export is that of version 3, which has checksums.
"""

import shutil

from support.client import Environment
from support.common import run_script
from support.operator import FIXTURE_DIRECTORY, UpgradableDevice


def check_import(environment: Environment, is_control: bool) -> str | None:
    fixtures = FIXTURE_DIRECTORY / ("v3" if is_control else "v1")
    reader = UpgradableDevice(environment, "reader", environment.binary)
    shutil.copytree(fixtures / "reader", reader.data_directory)
    lines = (fixtures / "export.ndjson").read_bytes().splitlines(keepends=True)
    truncated_path = environment.allocate_path("truncated")
    truncated_path.write_bytes(b"".join(lines[:-3]))
    result = reader.run("import", truncated_path, check=False)
    reader.run("import", "--allow-unverified", fixtures / "export.ndjson")
    return None if result.returncode else f"expected: an error; got: {result.stderr.strip()!r}"


if __name__ == "__main__":
    run_script(check_import)
