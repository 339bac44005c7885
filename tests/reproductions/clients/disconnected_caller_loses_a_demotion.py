"""M9: without a reachable relay, a demotion is discarded if its caller disconnects within 6 s.

With --control, the caller waits for the response.
"""

import http.client
import json
import signal
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

from support.client import Environment, require
from support.clients import Violation, run_scenario, wait_for_membership, wait_until_uploaded

OUTAGE_S = 12


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bao = (cluster.create_device(name).start() for name in ("Amina", "Bao"))
    group_id, user_id = amina.create_group("Water", [bao]), bao.get_user_id()
    wait_for_membership(bao, group_id)
    route = f"/v1/groups/{group_id}/members/{user_id}/role"
    amina.request_json("PUT", route, {"role": "admin"})
    wait_until_uploaded(amina)
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)

    connection = http.client.HTTPConnection(
        urlsplit(amina.url).netloc, timeout=40 if is_control else 2
    )
    with closing(connection), suppress(TimeoutError):
        headers = {"Authorization": f"Bearer {amina.token}"}
        connection.request("PUT", route, json.dumps({"role": "member"}), headers)
        require(connection.getresponse().status < 300, "the demotion was refused")
    time.sleep(OUTAGE_S)
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGCONT)
    amina.wait_until_saved(amina.send_message(group_id, "Connected"), 30)
    role = amina.get_member_roles(group_id)[user_id]
    return None if role == "member" else ("Bao is a member after the next sync", role)


run_scenario(reproduce)
