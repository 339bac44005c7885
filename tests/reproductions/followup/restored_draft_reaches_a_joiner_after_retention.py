"""A delivered draft that a restored device finds in its backup must not reach a user who joined
after its delivery.
"""

import time

from support.client import Environment, require, wait_until
from support.common import RelayClock, poll_until, run_script
from support.followup import Network, restore_device

SECRET = "sent before the addition"


def check_joiner(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    phone, admin, joiner = (
        network.create_device(name).start() for name in ("phone", "admin", "joiner")
    )
    group_id = admin.create_group("Water", [phone])
    phone.wait_until_joined(group_id)
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_id, SECRET)
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.stop()
    phone.start().wait_until_saved(operation_id)
    wait_until(lambda: admin.get_texts(group_id), "the admin shows the message")
    phone.process.kill()
    admin.add_members(group_id, [joiner])
    joiner.wait_until_joined(group_id)
    admin.wait_until_saved(admin.send_message(group_id, "welcome"))
    time.sleep(1.5)
    admin.stop()
    joiner.stop()
    if not is_control:
        clock.advance_hours(31 * 24)
        time.sleep(3)
        network.wait_until_ready()
        require(
            all(relay.get_metrics()["expired_events_total"] > 0 for relay in network.relays),
            "nothing has expired",
        )

    admin.start()
    joiner.start()
    restore_device(phone, backup_directory).start()
    if not poll_until(lambda: SECRET in joiner.get_texts(group_id), 12):
        return None
    return f"expected: the joiner lists ['welcome']; got: {joiner.get_texts(group_id)}"


if __name__ == "__main__":
    run_script(check_joiner)
