"""A demotion succeeds without effect if the device has not yet received the saved promotion."""

import signal
import threading
import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    run_command,
    run_json_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)

RELAY_DELAY_S = 2


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao, dana = (cluster.create_device(name).start() for name in ("Amina", "Bao", "Dana"))
    group_id, dana_id = amina.create_group("Water", [dana]), dana.get_user_id()
    amina.add_members(group_id, [bao], role="admin")
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()
    run_json_command(bao, "group", "set-role", "Water", "Dana", "admin")
    wait_until_uploaded(bao)

    def signal_relays(signal_number: int) -> None:
        for relay in cluster.relays:
            relay.process.send_signal(signal_number)

    # The pause stands for a slow link.
    signal_relays(signal.SIGSTOP)
    amina.start()
    timer = threading.Timer(RELAY_DELAY_S, signal_relays, [signal.SIGCONT])
    timer.start()
    if is_control:
        wait_until(
            lambda: amina.get_member_roles(group_id)[dana_id] == "admin", "Amina has caught up", 20
        )
    result = run_command(amina, "group", "set-role", "Water", "Dana", "member")
    timer.join()
    wait_until_uploaded(amina)
    time.sleep(3)
    if result.returncode == 0 and bao.get_member_roles(group_id)[dana_id] == "admin":
        return "Dana is a member, or the command fails", "exit code 0, and Dana stays an admin"
    return None


run_scenario(reproduce)
