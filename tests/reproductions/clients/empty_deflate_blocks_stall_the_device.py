"""A file with millions of empty Deflate blocks stalls the device that sends it."""

import subprocess
import time

from support.client import ContractError, Environment, require
from support.common import run_script

# Four blocks with fixed codes and no content.
EMPTY_BLOCKS = b"\x02\x08\x20\x80\x00"
FILE_SIZE = 16_000_000
MAX_READ_S = 10


def check_responsiveness(environment: Environment, is_control: bool) -> str | None:
    device = environment.start_cluster().create_device("Amina").start()
    group_id = device.create_group("Water", [])
    content = bytes(FILE_SIZE) if is_control else EMPTY_BLOCKS * (FILE_SIZE // len(EMPTY_BLOCKS))
    path = environment.root / "report.pdf"
    start = b"%PDF-1.7\n1 0 obj\n<< /Filter /FlateDecode >>\nstream\n\x78\x9c"
    path.write_bytes(start + content + b"\nendstream\nendobj\n")
    arguments = ["send", group_id, "--file", path, "--data-dir", device.data_directory]
    longest_read_s = 0.0
    with subprocess.Popen([environment.binary, *arguments], stdout=subprocess.DEVNULL) as command:
        while command.poll() is None:
            start_time = time.monotonic()
            try:
                device.get_messages(group_id)
            except ContractError as error:
                if not isinstance(error.__cause__, TimeoutError):
                    raise
            longest_read_s = max(longest_read_s, time.monotonic() - start_time)
            time.sleep(0.1)
    require(command.returncode in (0, 2), f"hoska send exited with {command.returncode}")
    if longest_read_s > MAX_READ_S:
        return f"expected a read within {MAX_READ_S} s, got {longest_read_s:.1f} s"
    return None


run_script(check_responsiveness)
