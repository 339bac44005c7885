"""One flipped bit in the stored copy of a held event must not hide a message that relays have
intact.
"""

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network, flip_bit_in_held_reply

CIPHERTEXT_OFFSET = -20


def check_delivery(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reply_id = flip_bit_in_held_reply(
        sender, reader, group_id, None if is_control else CIPHERTEXT_OFFSET
    )
    reader.start()
    sender.wait_until_saved(sender.send_message(group_id, "second reply", parent=reply_id))
    for _ in range(2):
        if poll_until(lambda: reader.get_texts(group_id) == sender.get_texts(group_id), 12):
            return None
        reader.stop()
        reader.start().import_lines(sender.export_lines())
    error = reader.request_json("GET", "/v1/connectivity")["last_error"]
    return (
        f"expected: {sender.get_texts(group_id)}; got: {reader.get_texts(group_id)} with rejected="
        f"{reader.get_status()['rejected']} and last_error={error}, also after a restart "
        "and an import of intact copies"
    )


if __name__ == "__main__":
    run_script(check_delivery)
