"""A relay whose disk was replaced must still refuse a credential whose revocation it had
confirmed.
"""

import shutil
import time

from support.client import Environment, require
from support.common import poll_until, run_script
from support.followup import Network

TEXT = "sent with a revoked credential"


def check_admission(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    member, revoked = (network.create_device(name).start() for name in ("member", "revoked"))
    group_id = member.create_group("Water", [revoked])
    revoked.wait_until_joined(group_id)
    member.stop()
    network.run("revoke-credential", "revoked")
    network.run("publish")
    time.sleep(2)
    require(
        revoked.request_json("GET", "/v1/connectivity")["edge"] is None,
        "the revoked credential is connected",
    )
    revoked.stop()

    # One relay starts on an empty disk while it cannot reach the others.
    for relay in network.relays:
        relay.stop()
    relay = network.relays[0]
    if not is_control:
        shutil.rmtree(relay.data_directory)
        relay.data_directory.mkdir()
    relay.start()
    operation_id = revoked.start().send_message(group_id, TEXT)
    if not poll_until(lambda: revoked.get_operation(operation_id)["relays"], 25):
        return None
    print("connectivity while the relay is alone:", revoked.request_json("GET", "/v1/connectivity"))
    for other_relay in network.relays[1:]:
        other_relay.start()
    network.wait_until_ready()
    member.start()
    is_delivered = poll_until(lambda: TEXT in member.get_texts(group_id), 10)
    print(
        "connectivity after the others have returned:",
        revoked.request_json("GET", "/v1/connectivity"),
    )
    return (
        "expected: the credential is refused; got: a receipt for its message; delivered to "
        f"the member: {is_delivered}"
    )


if __name__ == "__main__":
    run_script(check_admission)
