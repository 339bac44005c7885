"""M4: adding a user again discards its interrupted removal, and the user reads the earlier drafts.

With --control, the device is killed only after the removal has returned.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support.client import Environment, wait_until
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

OUTAGE_S = 12


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id = amina.create_group("Water", [bao])
    wait_for_membership(bao, group_id)
    wait_until_uploaded(amina)
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)

    amina.send_message(group_id, "Before the removal")
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(amina.remove_member, group_id, bao.get_user_id())
        wait([removal], None if is_control else 2)
        amina.process.kill()
    amina.start()
    amina.send_message(group_id, "After the removal")
    amina.add_members(group_id, [bao])
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGCONT)
    amina.send_message(group_id, "Welcome")
    wait_until(lambda: "Welcome" in get_texts(bao, group_id), "Bao has the last message", 30)
    texts = get_texts(bao, group_id)
    return None if texts == ["Welcome"] else ("Bao reads only 'Welcome'", str(texts))


run_scenario(reproduce)
