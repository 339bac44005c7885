"""An applicant that has opened a second link ignores the approval of its first request."""

from support.client import Environment
from support.clients import Violation, run_scenario, wait_until_uploaded
from support.common import get_membership, poll_until
from support.enrollment import (
    create_applicant,
    create_link,
    get_request_state,
    run_checked_command,
    wait_for_pending_count,
)


def reproduce(environment: Environment, is_control: bool) -> Violation:
    coordinator = environment.start_cluster().create_device("Coordinator").start()
    water_id, _ = (coordinator.create_group(name, []) for name in ("Water", "Food"))
    water_link, food_link = (
        create_link(coordinator, name, "--label", name) for name in ("Water", "Food")
    )
    amina = create_applicant(environment, water_link, "Amina").start()
    wait_for_pending_count(coordinator, 1)
    if not is_control:
        run_checked_command(amina, "enroll", "join", food_link)
        wait_for_pending_count(coordinator, 2)
    run_checked_command(coordinator, "enroll", "approve", "Water", "--all")
    wait_until_uploaded(coordinator)

    def is_member() -> bool:
        return get_membership(amina, water_id) == "member"

    if poll_until(is_member, 5):
        return None
    run_checked_command(amina, "enroll", "join", water_link)
    if poll_until(is_member, 10):
        return None
    return "Amina is in Water", f"she has no group, and her request is {get_request_state(amina)}"


run_scenario(reproduce)
