"""A23: `hoska read --limit COUNT` must print COUNT messages if the group has them.

`--control` uses short messages.
"""

from support.client import require, wait_until
from support.clients import run_command, run_scenario

MESSAGE_COUNT = 3000


def check_count(environment, is_control):
    device = environment.start_cluster().create_device("Device").start()
    group_id = device.create_group("Reports", [])
    device.send_batch(group_id, ["x" * (80 if is_control else 8000)] * MESSAGE_COUNT)
    wait_until(
        lambda: len(device.get_messages(group_id)) == MESSAGE_COUNT,
        "all messages are sealed",
        60,
        1,
    )
    result = run_command(device, "--json", "read", "Reports", "--limit", str(MESSAGE_COUNT))
    require(result.returncode == 0, f"hoska read exited with {result.returncode}: {result.stderr}")
    line_count = len(result.stdout.splitlines())
    if line_count != MESSAGE_COUNT:
        return (
            f"{MESSAGE_COUNT} messages",
            f"{line_count}, with exit code 0 and standard error {result.stderr!r}",
        )
    return None


run_scenario(check_count)
