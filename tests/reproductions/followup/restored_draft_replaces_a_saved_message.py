"""A saved message must stay listed when a restored device seals a cancelled draft that had the same
idempotency key.
"""

import time

from support.client import Environment, wait_until
from support.common import run_script
from support.followup import Network, restore_device

CANCELLED_TEXT, SAVED_TEXT = "water level 2.1 m", "water level 4.1 m"
BACKLOG_TEXT, BACKLOG_COUNT = "what is the level?", 3


def check_history(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    phone, member = (network.create_device(name).start() for name in ("phone", "member"))
    group_id = phone.create_group("Water", [member])
    member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    operation_id = phone.start(offline=True).send_message(
        group_id, CANCELLED_TEXT, idempotency_key="report-7"
    )
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.run("cancel", operation_id)
    phone.stop()
    # The restored device seals without these, so its copy gets a lower counter.
    member.send_batch(group_id, [BACKLOG_TEXT] * BACKLOG_COUNT)
    member.wait_until_all_saved()
    phone.start()
    wait_until(
        lambda: len(phone.get_texts(group_id)) == BACKLOG_COUNT, "the phone has caught up", 20
    )
    key = "report-8" if is_control else "report-7"
    phone.wait_until_saved(phone.send_message(group_id, SAVED_TEXT, idempotency_key=key))
    wait_until(
        lambda: SAVED_TEXT in member.get_texts(group_id), "the member shows the saved message"
    )
    phone.process.kill()

    # An export seals the draft at once. Without it, sealing races with the download of the
    # messages.
    restored = restore_device(phone, backup_directory)
    restored.run("export", environment.allocate_path("export"))
    restored.start()
    wait_until(
        lambda: len(restored.get_texts(group_id)) > BACKLOG_COUNT,
        "the restored device has caught up",
        20,
    )
    time.sleep(5)
    if SAVED_TEXT in member.get_texts(group_id):
        return None
    texts = [text for text in member.get_texts(group_id) if text != BACKLOG_TEXT]
    return f"expected: the member still lists {SAVED_TEXT!r}; got: only {texts}"


if __name__ == "__main__":
    run_script(check_history)
