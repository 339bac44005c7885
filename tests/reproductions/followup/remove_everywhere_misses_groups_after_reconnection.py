"""`remove-everywhere` on a device that has just reconnected must cover additions that were saved
before the call.
"""

import signal
import threading
import time

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.followup import Network

SECRET = "sent after remove-everywhere"


def check_removal(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    caller, other_admin, target = (
        network.create_device(name).start() for name in ("caller", "other_admin", "target")
    )
    target_id = target.get_user_id()
    first_group_id = caller.create_group("Water", [target])
    second_group_id = caller.create_group("Shelters", [])
    caller.add_members(second_group_id, [other_admin], role="admin")
    other_admin.wait_until_joined(second_group_id)
    target.wait_until_joined(first_group_id)
    caller.wait_until_all_saved()
    caller.stop()
    other_admin.add_members(second_group_id, [target])
    target.wait_until_joined(second_group_id)
    other_admin.wait_until_all_saved()
    time.sleep(2)

    # The relays pause for a second, which stands for the handshake and the catch-up on a slow link.
    def signal_relays(signal_number: int) -> None:
        for relay in network.relays:
            relay.process.send_signal(signal_number)

    signal_relays(signal.SIGSTOP)
    caller.start()
    threading.Timer(1, signal_relays, [signal.SIGCONT]).start()
    if is_control:
        wait_until(
            lambda: target_id in caller.get_member_roles(second_group_id),
            "the caller has caught up",
        )
    group_ids = caller.request_json("DELETE", f"/v1/users/{target_id}/memberships")["group_ids"]
    time.sleep(5)
    caller.wait_until_saved(caller.send_message(second_group_id, SECRET))
    if not poll_until(lambda: SECRET in target.get_texts(second_group_id), 5):
        return None
    return (
        f"expected: the user is removed from 2 groups; got: {len(group_ids)} group, "
        f"and in the other the user reads {SECRET!r}"
    )


if __name__ == "__main__":
    run_script(check_removal)
