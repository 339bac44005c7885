"""One held event whose stored header no longer parses must not stop the device's sends in other
groups.
"""

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network, flip_bit_in_held_reply

VERSION_OFFSET = 0


def check_sending(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id, other_group_id = (
        sender.create_group("Water", [reader]),
        sender.create_group("Shelters", [reader]),
    )
    reader.wait_until_joined(group_id)
    reader.wait_until_joined(other_group_id)
    flip_bit_in_held_reply(sender, reader, group_id, None if is_control else VERSION_OFFSET)
    body = {"text": "help", "urgent": True}
    operation_id = reader.start().request_json(
        "POST", f"/v1/groups/{other_group_id}/messages", body
    )["operation_id"]
    for _ in range(2):
        if poll_until(
            lambda: (
                "help" in sender.get_texts(other_group_id)
                and "parent" in reader.get_texts(group_id)
            ),
            20,
        ):
            return None
        reader.stop()
        reader.start()
    operation = reader.get_operation(operation_id)
    return (
        "expected: the urgent message in the other group is delivered, and the parent "
        "arrives; got: after 40 s and a "
        f"restart, state {operation['state']!r} with error {operation['error']}, and the "
        f"first group lists {reader.get_texts(group_id)}"
    )


if __name__ == "__main__":
    run_script(check_sending)
