"""A device with a revoked credential never sends a request that it has made while offline."""

from support.client import Environment, wait_until
from support.clients import Violation, run_command, run_scenario, wait_for_membership
from support.common import get_membership, poll_until
from support.enrollment import (
    create_applicant,
    create_coordinator,
    create_link,
    get_request_state,
    run_checked_command,
    run_network_command,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    lost, successor = (create_coordinator(cluster, name).start() for name in ("Lost", "Next"))
    old_id, new_id = lost.create_group("Old", []), successor.create_group("New", [])
    old_link = create_link(lost, "Old", "--approve-automatically")
    new_link = create_link(successor, "New", "--approve-automatically")
    amina = create_applicant(environment, old_link, "Amina").start()
    wait_for_membership(amina, old_id)
    amina.stop()
    run_network_command(cluster, "revoke-credential", "Lost")
    run_network_command(cluster, "publish")
    if not is_control:
        run_checked_command(amina, "enroll", "join", new_link)
    amina.start()

    def is_member() -> bool:
        return get_membership(amina, new_id) == "member"

    wait_until(
        lambda: is_member() or "REFUSE" in (it := run_command(amina, "status")).stdout + it.stderr,
        "the relays refuse Amina or she is a member",
        20,
    )
    run_checked_command(amina, "enroll", "join", new_link)
    if poll_until(is_member, 15):
        return None
    return "Amina is in New", f"her request is {get_request_state(amina)} after a second join"


run_scenario(reproduce)
