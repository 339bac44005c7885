"""An operation that was saved must not be reported as `failed` by a device that is restored from an
earlier backup.
"""

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.followup import Network, restore_device

TEXT = "order 200 water filters"


def check_operation(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, phone = (network.create_device(name).start() for name in ("admin", "phone"))
    group_id = admin.create_group("Water", [phone])
    phone.wait_until_joined(group_id)
    phone.stop()
    operation_id = phone.start(offline=True).send_message(group_id, TEXT)
    backup_directory = environment.allocate_path("backup")
    phone.run("backup", backup_directory)
    phone.stop()
    phone.start().wait_until_saved(operation_id)
    wait_until(lambda: TEXT in admin.get_texts(group_id), "the admin shows the message")
    phone.process.kill()
    if not is_control:
        admin.request_json("POST", f"/v1/groups/{group_id}/close")
        admin.wait_until_all_saved()

    restored = restore_device(phone, backup_directory).start()
    if poll_until(lambda: restored.get_operation(operation_id)["state"] == "saved", 15):
        return None
    print(restored.run("outbox", group_id).stdout)
    operation = restored.get_operation(operation_id)
    if operation["state"] != "failed":
        return None
    return (
        "expected: the delivered operation is not failed; got: state "
        f"{operation['state']!r} with error "
        f"{operation['error']!r}, while the same device lists {restored.get_texts(group_id)}"
    )


if __name__ == "__main__":
    run_script(check_operation)
