"""With one faulty relay, a connected admin must not admit a revoked device from an outdated contact
(M21).

The faulty relay refuses one lookup with `Overloaded`, and then claims that every inbox is empty.
With `--control` it makes the same claims, and refuses with `Unavailable`.
"""

import time

from support.client import Cluster, Device, Environment, require, wait_until
from support.common import IS_CONTROL, decode_varint, run_scenario
from support.guards import OVERLOADED, UNAVAILABLE, FaultyRelay, get_texts, run_command

RELAY_COUNT, USER_COUNT = 8, 48
READ = 1


class OmittingRelay(FaultyRelay):
    is_refusal_due = False

    def answer_query(self, frame: bytes) -> bytes:
        _, offset = decode_varint(frame, 1)
        prefix, is_read = bytes([self.ANSWER]) + frame[1:offset], frame[offset + 36] == READ
        if is_read and self.is_refusal_due:
            self.is_refusal_due = False
            return super().answer_query(frame)
        # Ok { is_complete: true, horizon: 0, answer: Read { envelopes: [], next: None } }
        return prefix + (bytes([0, 1, 0, READ, 0, 0]) if is_read else b"\1" + UNAVAILABLE)


def create_revoked_device(cluster: Cluster) -> tuple[Device, str]:
    """Return a stopped device whose revocation is saved, and a contact from before that."""
    laptop, phone = (
        cluster.create_device("laptop").start(),
        cluster.create_device("phone", link=True).start(),
    )
    device_id = laptop.link_device(phone)
    wait_until(lambda: phone.get_identity().get("user_id"), "the phone is linked")
    contact = laptop.get_identity()["contact"]
    phone.stop()
    laptop.revoke_device(device_id)
    wait_until(lambda: laptop.get_status()["unsaved"] == 0, "the revocation is saved")
    laptop.stop()
    return phone, contact


def create_contact(cluster: Cluster) -> str:
    data_directory = cluster.create_device("bystander").data_directory
    return (
        run_command(cluster.environment, "me", "--contact", "--data-dir", data_directory)
        .stdout.decode()
        .strip()
    )


def check_admission(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(RELAY_COUNT)
    phones, outdated_contacts = zip(
        *(create_revoked_device(cluster) for _ in range(USER_COUNT)), strict=False
    )
    other_contacts = [create_contact(cluster) for _ in range(USER_COUNT)]
    faulty_relay = OmittingRelay(
        cluster, cluster.relays[0], UNAVAILABLE if IS_CONTROL else OVERLOADED
    )
    time.sleep(2)
    admin = cluster.create_device("admin").start()
    wait_until(
        lambda: admin.request_json("GET", "/v1/connectivity")["standby"],
        "the admin has a standby",
        20,
    )
    time.sleep(1)

    faulty_relay.is_refusal_due = True
    admin.request_json("POST", "/v1/groups", {"name": "earlier", "contacts": other_contacts})
    require(faulty_relay.refusal_count == 1, "no lookup has reached the faulty relay")
    group_id = admin.request_json(
        "POST", "/v1/groups", {"name": "secret", "contacts": outdated_contacts}
    )["group_id"]
    admin.wait_until_saved(admin.send_message(group_id, "confidential"), 30)

    # A revoked device keeps its credential, so it can read the same ciphertext from any relay.
    lines, reader_count = admin.export_lines(), 0
    for phone in phones:
        phone.start(offline=True).import_lines(lines)
        reader_count += "confidential" in get_texts(phone, group_id)
        phone.stop()
    return (
        reader_count == 0,
        f"expected 0 of {USER_COUNT} revoked devices to read the message; got {reader_count}",
    )


run_scenario(check_admission)
