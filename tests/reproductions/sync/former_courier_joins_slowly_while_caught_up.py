"""A courier that has deleted its carried events needs 0.1 s per control event to join that group
later.

Carol imports an export of a group that she is not in, waits until `unsaved_imports` is 0, and
deletes the carried events. The admin then adds her and sends a message. `--control` leaves the
deletion out.
"""

from support.client import Environment, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import list_texts, run_scenario, start_routed_cluster

ADDITION_COUNT, TIMEOUT_S = 150, 90


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_routed_cluster(environment)
    admin, volunteer, carol = (
        cluster.create_device(name).start() for name in ("admin", "volunteer", "carol")
    )
    group_id, volunteer_id = admin.create_group("group", []), volunteer.get_user_id()
    contact = volunteer.get_identity()["contact"]
    volunteer.stop()
    for _ in range(ADDITION_COUNT):
        admin.request_json("POST", f"/v1/groups/{group_id}/members", {"contacts": [contact]})
        admin.remove_member(group_id, volunteer_id)
    carol.import_lines(admin.export_lines())
    wait_until(lambda: carol.get_status()["unsaved_imports"] == 0, "the imports are saved", 60)
    if not is_control:
        carol.request_json("DELETE", "/v1/storage/carried")

    admin.add_members(group_id, [carol])
    admin.wait_until_saved(admin.send_message(group_id, "welcome", urgent=True))
    samples = []

    def has_message() -> bool:
        samples.append(get_connectivity(carol)["is_caught_up"])
        return "welcome" in list_texts(carol, group_id)

    delay_s = measure_wait(has_message, TIMEOUT_S, 0.5)
    print(f"is_caught_up was true in {sum(samples)} of {len(samples)} samples")
    got = f"it after {delay_s:.1f} s" if delay_s is not None else f"nothing after {TIMEOUT_S} s"
    return (
        delay_s is not None and delay_s <= 10,
        f"expected the urgent message within 10 s, got {got}",
    )


run_scenario(run_test)
