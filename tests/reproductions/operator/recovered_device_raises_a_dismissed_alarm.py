"""A recovered device must not mark an urgent message that its user has dismissed.

With --control, the new device is linked instead.
"""

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network


def check_recovery(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, phone = (network.create_device(name).start() for name in ("admin", "phone"))
    group_id = admin.create_group("Water", [phone])
    phone.wait_until_joined(group_id, 60)
    admin.run("send", "Water", "Evacuate", "--urgent")
    wait_until(lambda: phone.get_texts(group_id), "the phone has the message", 60)
    phone.run("urgent", "--dismiss")
    phone.wait_until_all_saved(60)
    if is_control:
        laptop = network.create_device("laptop", ["--link"]).start()
        phone.link_device(laptop)
    else:
        options = ["--name", "phone", "--recover"]
        laptop = network.create_device("laptop", options, phone.recovery_key + "\n").start()
    laptop.wait_until_joined(group_id, 120)
    wait_until(lambda: laptop.get_texts(group_id), "the laptop has the message", 120)
    if poll_until(
        lambda: laptop.request_json("GET", f"/v1/groups/{group_id}")["urgent_count"] == 0, 5
    ):
        return None
    return "expected: urgent_count 0; got: 1"


if __name__ == "__main__":
    run_script(check_recovery)
