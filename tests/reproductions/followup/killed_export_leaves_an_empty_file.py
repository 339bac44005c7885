"""An export that is killed before its rename must not leave a file under the final name. Needs
strace.
"""

import subprocess

from support.client import Environment, require
from support.common import run_script
from support.followup import Network

RENAME_CALLS = "rename,renameat,renameat2,link,linkat"


def check_export(environment: Environment, is_control: bool) -> str | None:
    device = Network(environment).create_device("phone").start(offline=True)
    device.send_message(device.create_group("Water", []), "hello")
    path = environment.allocate_path("export.ndjson")
    injection = [] if is_control else ["-e", f"inject={RENAME_CALLS}:error=EIO:signal=KILL"]
    command = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={RENAME_CALLS}", *injection]
    result = subprocess.run(
        [*command, device.binary, "export", path, "--data-dir", device.data_directory],
        capture_output=True,
    )
    require(
        result.returncode == (0 if is_control else -9),
        f"the export exited with {result.returncode}: {result.stderr!r}",
    )
    if not path.exists() or path.stat().st_size > 0:
        return None
    retry = device.run("export", path, check=False)
    return (
        "expected: no file, or a complete one; got: an empty file, and a second export exits "
        f"with {retry.returncode}"
    )


if __name__ == "__main__":
    run_script(check_export)
