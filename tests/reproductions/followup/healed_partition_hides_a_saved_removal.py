"""A removal that was saved during a short partition must bind a sender that connects after the
partition has ended.

Needs nft and setpriv, and root for the relays' group IDs, by which the firewall tells them apart.
"""

import subprocess
import time
from collections.abc import Iterable

from support.client import Environment, require, wait_until
from support.common import run_script
from support.followup import CommandLineDevice, Network, Relay, enter_network_namespace

PARTITION_DURATION_S = 4.0
FALLBACK_DELAY_S = 3.0
FIRST_GROUP_ID = 61_000
ADMIN_GROUP_ID = FIRST_GROUP_ID + 100
ADMIN_PREFIX = ["setpriv", f"--regid={ADMIN_GROUP_ID}", "--clear-groups"]
ATTEMPT_COUNT = 10
CONTROL_ATTEMPT_COUNT = 4


def load_rules(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def format_set(values: Iterable[object]) -> str:
    return "{" + ",".join(map(str, values)) + "}"


def start_partition(network: Network, minority: list[Relay]) -> None:
    """Drop the packets of all connections between a relay of `minority` and another relay or the
    admin.
    """
    majority = [relay for relay in network.relays if relay not in minority]
    minority_ports = format_set(relay.address.split(":")[1] for relay in minority)
    rules = f"meta skgid {ADMIN_GROUP_ID} tcp dport {minority_ports} ct mark set 1; "
    for dialers, listeners in ((minority, majority), (majority, minority)):
        group_ids = format_set(FIRST_GROUP_ID + network.relays.index(relay) for relay in dialers)
        ports = format_set(relay.address.split(":")[1] for relay in listeners)
        rules += f"meta skgid {group_ids} tcp dport {ports} ct mark set 1; "
    load_rules(
        f"table inet partition {{ chain output {{ type filter hook output priority 0; {rules} }}; "
        "chain input { type filter hook input priority 0; ct mark 1 drop; }; }"
    )


def get_relay_ids(device: CommandLineDevice) -> set[str]:
    def get_both_ids() -> set[str] | None:
        connectivity = device.request_json("GET", "/v1/connectivity")
        relay_ids = {connectivity["edge"], connectivity["standby"]}
        return None if None in relay_ids else relay_ids

    return wait_until(get_both_ids, f"{device.name} has an edge and a standby")


def create_shared_group(
    network: Network,
    admin: CommandLineDevice,
    members: list[CommandLineDevice],
    minority: list[Relay],
) -> str:
    """Return a group of which the relays in `minority` are homes."""
    for _ in range(40):
        group_id = admin.create_group("Water", [])
        counts = [relay.get_status()["event_count"] for relay in minority]
        admin.send_batch(group_id, ["before"] * 50)
        admin.wait_until_all_saved()
        time.sleep(0.3)
        if all(
            relay.get_status()["event_count"] - count >= 50
            for relay, count in zip(minority, counts, strict=False)
        ):
            admin.add_members(group_id, members)
            admin.send_message(group_id, "welcome")
            for member in members:
                member.wait_until_joined(group_id)
                wait_until(lambda: member.get_texts(group_id), f"{member.name} has caught up")
            return group_id
    raise RuntimeError("no group has the expected homes")


def check_removal(environment: Environment, is_control: bool) -> str | None:
    load_rules(
        "table inet tracking { chain output { type filter hook output priority 0; ct "
        "state new accept; }; }"
    )
    network = Network(environment, 5)
    for index, relay in enumerate(network.relays):
        network.command_prefix = ["setpriv", f"--regid={FIRST_GROUP_ID + index}", "--clear-groups"]
        relay.start()
    network.wait_until_ready()
    sender, target = (network.create_device(name).start() for name in ("sender", "target"))
    minority = [relay for relay in network.relays if relay.id in get_relay_ids(sender)]
    for _ in range(40):
        admin = network.create_device("admin").start(command_prefix=ADMIN_PREFIX)
        if get_relay_ids(admin).isdisjoint(relay.id for relay in minority):
            break
        admin.stop()
    require(admin.process.is_running(), "no admin is connected to the majority")

    for attempt in range(CONTROL_ATTEMPT_COUNT if is_control else ATTEMPT_COUNT):
        group_id = create_shared_group(network, admin, [sender, target], minority)
        target_id, secret = target.get_user_id(), f"secret {attempt}"
        sender.stop()
        target.stop()
        sender.run("send", group_id, secret)

        started_at = time.monotonic()
        start_partition(network, minority)
        time.sleep(0.8)
        admin.remove_member(group_id, target_id)
        admin.wait_until_all_saved()
        admin.stop()
        time.sleep(max(0, started_at + PARTITION_DURATION_S - time.monotonic()))
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
        time.sleep(12 if is_control else 0.5)

        started_at = time.monotonic()
        sender.start().wait_until_all_saved()
        delay_s = time.monotonic() - started_at
        target.start().import_lines(sender.export_lines())
        time.sleep(0.5)
        print(
            f"attempt {attempt + 1}: saved after {delay_s:.2f} s; the target lists "
            f"{target.get_texts(group_id)}"
        )
        # A later seal may be the documented fallback for relays that do not answer.
        if secret in target.get_texts(group_id) and delay_s < FALLBACK_DELAY_S:
            return (
                "expected: the removed member cannot read the draft; got: it reads "
                f"{secret!r}, which was sealed and "
                f"saved {delay_s:.2f} s after the sender started on a healed network"
            )
        time.sleep(2)
        admin.start(command_prefix=ADMIN_PREFIX)
        network.wait_until_ready()
    return None


if __name__ == "__main__":
    enter_network_namespace()
    run_script(check_removal)
