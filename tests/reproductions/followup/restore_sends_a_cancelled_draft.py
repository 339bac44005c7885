"""A draft that was cancelled after a backup must not be sent by the restored device, least of all
to a later joiner.
"""

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.followup import Network, restore_device

CANCELLED_TEXT, CORRECTED_TEXT = (
    "evacuate to the north bridge",
    "evacuate to the school; the bridge is down",
)


def check_cancellation(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    phone, member, joiner = (
        network.create_device(name).start() for name in ("phone", "member", "joiner")
    )
    group_id = phone.create_group("Water", [member])
    member.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.stop()
    phone.start(offline=True)
    backup_directory = environment.allocate_path("backup")
    operation_id = phone.request_json(
        "POST", f"/v1/groups/{group_id}/messages", {"text": CANCELLED_TEXT, "urgent": True}
    )["operation_id"]
    if not is_control:
        phone.run("backup", backup_directory)
    phone.run("cancel", operation_id)
    if is_control:
        phone.run("backup", backup_directory)
    phone.stop()
    phone.start().wait_until_saved(phone.send_message(group_id, CORRECTED_TEXT))
    phone.add_members(group_id, [joiner])
    joiner.wait_until_joined(group_id)
    phone.wait_until_all_saved()
    phone.process.kill()

    restored = restore_device(phone, backup_directory).start()
    wait_until(
        lambda: CORRECTED_TEXT in restored.get_texts(group_id),
        "the restored device has caught up",
        20,
    )
    if not poll_until(lambda: CANCELLED_TEXT in member.get_texts(group_id), 10):
        return None
    poll_until(lambda: joiner.get_texts(group_id), 3)
    alarm_count = member.request_json("GET", "/v1/urgent")["count"]
    return (
        "expected: nobody receives the cancelled draft; got: the member lists "
        f"{member.get_texts(group_id)} with "
        f"{alarm_count} urgent mark, and the later joiner lists {joiner.get_texts(group_id)}"
    )


if __name__ == "__main__":
    run_script(check_cancellation)
