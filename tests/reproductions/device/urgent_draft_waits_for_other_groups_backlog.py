"""After a reconnection, an urgent draft is sealed only after every draft of each group with a lower
ID.
"""

import time

from support.client import Environment
from support.common import IS_CONTROL
from support.device import PromiseViolation, run_scenario, wait_until_all_saved

BATCH_COUNT = 30
BATCH_LENGTH = 10_000


def run(environment: Environment) -> None:
    cluster = environment.start_cluster()
    sender, recipient = (cluster.create_device(name).start() for name in ("sender", "recipient"))
    # A group that is synced before the one with the backlog escapes the delay, so the script uses
    # several.
    urgent_group_ids = sorted(sender.create_group(str(index), [recipient]) for index in range(8))
    wait_until_all_saved(sender)
    backlog_group_id = urgent_group_ids.pop(-1 if IS_CONTROL else 0)
    sender.stop()
    sender.start(offline=True)
    # Each urgent message is older than the backlog, and is the only draft of its group.
    operation_ids = [
        sender.send_message(group_id, "evacuate", urgent=True) for group_id in urgent_group_ids
    ]
    for _ in range(BATCH_COUNT):
        last_id = sender.send_batch(backlog_group_id, ["sensor reading"] * BATCH_LENGTH)[-1]
    sender.stop()
    sender.start()
    start = time.monotonic()
    for operation_id in operation_ids:
        sender.wait_until_saved(operation_id, 80)
    delay_s, last_state = time.monotonic() - start, sender.get_operation(last_id)["state"]
    print(f"saved after {delay_s:.1f} s; the last ordinary draft is {last_state}")
    if delay_s > 10 or (delay_s > 3 and last_state != "queued"):
        raise PromiseViolation(
            "expected: the urgent message goes ahead of the backlog and is saved within "
            "10 s; got: saved after "
            f"{delay_s:.1f} s, when the last of {BATCH_COUNT * BATCH_LENGTH} later drafts "
            f"of another group was {last_state}"
        )


run_scenario(run)
