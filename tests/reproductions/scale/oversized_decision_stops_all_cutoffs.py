"""After 130 open exclusions, an admin whose grant is concurrent with 256 keys never authors a
cutoff again.
"""

import time

from support.client import Device, Environment, Json, wait_until
from support.common import IS_CONTROL, measure_wait
from support.scale import (
    create_users,
    run_scenario,
    wait_for_membership,
    wait_for_uploads,
    wait_until_caught_up,
)

VOLUNTEER_COUNT = 240
REMOVAL_COUNT = 100 if IS_CONTROL else 130
REVIEW_TIME_S = 12


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster()
    creator, deputy, admin, reader, target = (
        user.start() for user in create_users(cluster, "user", 5)
    )
    volunteers = create_users(cluster, "volunteer", VOLUNTEER_COUNT)
    group_id = creator.create_group("relief", [reader, target])
    members_path = f"/v1/groups/{group_id}/members"
    creator.add_members(group_id, [deputy], role="admin")
    wait_for_membership([deputy], group_id)
    wait_for_uploads(creator)
    creator.stop()
    # Each addition rotates, and so do the messages, so over 256 keys are concurrent with the
    # admin's grant.
    for volunteer in volunteers:
        deputy.request_json("POST", members_path, {"contacts": [volunteer.contact]})
    deputy.send_batch(group_id, ["report"] * 8000)
    wait_for_uploads(deputy)
    creator.start(offline=True).add_members(group_id, [admin], role="admin")
    creator.stop()
    wait_for_uploads(creator.start())
    wait_for_membership([admin, reader, target], group_id)
    wait_until(
        lambda: len(admin.get_member_roles(group_id)) == VOLUNTEER_COUNT + 5,
        "the admin has all members",
        30,
    )
    for leaver in (deputy, creator):
        leaver.request_json("DELETE", f"{members_path}/{leaver.user_id}", {})
        wait_until(
            lambda: leaver.user_id not in admin.get_member_roles(group_id),
            "the admin has the leave",
            30,
        )
    time.sleep(5)

    admin.stop()
    admin.start(offline=True)
    for volunteer in volunteers[:REMOVAL_COUNT]:
        admin.remove_member(group_id, volunteer.user_id)
    admin.stop()
    wait_for_uploads(admin.start())
    member_count = VOLUNTEER_COUNT + 3 - REMOVAL_COUNT
    for device in (reader, target):
        wait_until(
            lambda: len(device.get_member_roles(group_id)) == member_count,
            f"{device.name} has the removals",
            30,
        )
    time.sleep(REVIEW_TIME_S)

    # An ordinary removal by the connected admin. The target writes afterwards.
    target.stop()
    target.start(offline=True)
    admin.remove_member(group_id, target.user_id)
    time.sleep(REVIEW_TIME_S)
    wait_until_caught_up(admin)
    target.send_message(group_id, "sent after the removal")
    reader.import_lines(target.export_lines())

    def find_message(device: Device) -> Json | None:
        return next(
            (
                item
                for item in device.get_messages(group_id)
                if item["text"] == "sent after the removal"
            ),
            None,
        )

    wait_until(
        lambda: find_message(reader) and find_message(admin), "the late message is shown", 30, 0.5
    )
    admin.stop()
    admin.start()
    measure_wait(lambda: find_message(reader)["after_removal"], REVIEW_TIME_S, 0.5)
    marks = [find_message(device)["after_removal"] for device in (reader, admin)]
    return all(
        marks
    ), f"expected after_removal=[True, True] on the reader and the admin, got {marks}"


run_scenario(run)
