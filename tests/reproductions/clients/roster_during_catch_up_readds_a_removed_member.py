"""A roster that is imported during a catch-up adds a member again whose removal is saved."""

import signal
import threading
import time

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_command,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

RELAY_DELAY_S = 2
SECRET = "The depot code is 4711"


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    names = ("Amina", "Bao", "Carlos", "Mallory")
    amina, bao, carlos, mallory = (cluster.create_device(name).start() for name in names)
    group_id = amina.create_group("Water", [])
    amina.add_members(group_id, [bao], role="admin")
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    amina.stop()

    bao.add_members(group_id, [mallory])
    wait_for_membership(mallory, group_id)
    bao.remove_member(group_id, mallory.get_user_id())
    wait_for_membership(mallory, group_id, "removed")
    wait_until_uploaded(bao)

    roster_path = environment.root / "roster.csv"
    rows = "".join(f"{device.name},{get_contact(device)}\n" for device in (bao, carlos, mallory))
    roster_path.write_text("Name,Contact\n" + rows)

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
            lambda: amina.request_json("GET", "/v1/connectivity")["is_caught_up"],
            "Amina has caught up",
            20,
        )
    result = run_command(amina, "group", "add", "Water", "--roster", str(roster_path))
    timer.join()
    print(result.stderr + result.stdout)
    wait_until_uploaded(amina)
    amina.wait_until_saved(amina.send_message(group_id, SECRET), 20)
    wait_until(lambda: SECRET in get_texts(bao, group_id), "Bao has the message", 20)
    time.sleep(3)
    if SECRET in get_texts(mallory, group_id):
        return "Mallory stays removed without --readmit", f"Mallory reads {SECRET!r}"
    return None


run_scenario(reproduce)
