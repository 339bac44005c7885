"""M9: on a link that is too slow for a round, a removal whose caller disconnects is never sealed.

With --control, the caller waits for the response.
"""

import http.client
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

from support.client import Environment, wait_until
from support.common import measure_wait
from support.sync import (
    Link,
    RemoteDevice,
    list_texts,
    run_scenario,
    start_routed_cluster,
    wait_until_caught_up,
)

ROUND_TRIP_S = 9.5
TIMEOUT_S = 120


def reproduce(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster, link = start_routed_cluster(environment), Link()
    amina = RemoteDevice(cluster.create_device("Amina"), link).start()
    bao, chen = (cluster.create_device(name).start() for name in ("Bao", "Chen"))
    group_id, user_id = amina.create_group("Water", [bao, chen]), bao.get_user_id()
    amina.wait_until_saved(amina.send_message(group_id, "Hello"))
    wait_until(lambda: list_texts(chen, group_id), "Chen has the first message")
    wait_until_caught_up(amina)
    link.round_trip_s = ROUND_TRIP_S
    time.sleep(15)

    connection = http.client.HTTPConnection(
        urlsplit(amina.url).netloc, timeout=40 if is_control else 2
    )
    with link.enter_client_namespace(), closing(connection), suppress(TimeoutError):
        headers = {"Authorization": f"Bearer {amina.token}"}
        connection.request("DELETE", f"/v1/groups/{group_id}/members/{user_id}", None, headers)
        connection.getresponse()
    delay_s = measure_wait(lambda: user_id not in chen.get_member_roles(group_id), TIMEOUT_S)
    chen.wait_until_saved(chen.send_message(group_id, "Secret"))
    if measure_wait(lambda: "Secret" in list_texts(bao, group_id), 3) is None:
        return True, f"the removal arrived after {delay_s} s"
    is_sealed = user_id not in amina.get_member_roles(group_id)
    return False, f"expected a removal; Bao reads a message {TIMEOUT_S} s later, {is_sealed=}"


run_scenario(reproduce)
