#!/usr/bin/env python3
"""A running network of an earlier release is upgraded by the changelog's steps.

Needs HOSKA_V6_BINARY. With `--control`, the network starts on the current release.
"""

from __future__ import annotations

import copy
import json
import os
import shutil
import time
from collections import Counter
from collections.abc import Callable

from support.client import ContractError, Environment, Json, require, wait_until
from support.common import get_binary, get_connectivity, get_membership, poll_until, run_script
from support.operator import Network, UpgradableDevice

RELAY_COUNT, ZONE_COUNT, GROUP_COUNT = 9, 3, 8
ROTATING_MESSAGE_COUNT = 600  # A key is rotated after 500 messages.
FILE_SIZE = 300_000
TIMEOUT_S = 60
SECRET_PREFIX = "secret"


def read_history(device: UpgradableDevice) -> Json:
    """Return what an upgrade must keep: each message's fields, the roles and the feed."""
    fields = ("event_id", "author_user_id", "text", "parent", "urgent", "after_removal")
    group_ids = sorted(device.get_group_names())
    status = device.get_status()
    return {
        "messages": [
            [[message[name] for name in fields] for message in device.get_messages(group_id)]
            for group_id in group_ids
        ],
        "roles": [device.get_member_roles(group_id) for group_id in group_ids],
        "feed": [(it["sequence"], it["change"], it["event_id"]) for it in device.get_feed()],
        "counts": {name: status[name] for name in ("applied", "held", "pending")},
    }


class Scenario:
    """Every text with `SECRET_PREFIX` is written after the exclusion of `carlos` and `lost`."""

    def __init__(self, environment: Environment, old_binary: str) -> None:
        self.environment = environment
        self.network = Network(environment, RELAY_COUNT, old_binary, ZONE_COUNT).start()
        names = ("amina", "bao", "carlos", "dana", "erin", "farid", "gita")
        users = [self.network.create_device(name).start() for name in names]
        self.amina, self.bao, self.carlos, self.dana, self.erin, self.farid, self.gita = users
        self.laptop, self.lost = (
            self.network.create_device(name, ["--link"]).start() for name in ("laptop", "lost")
        )
        self.devices = [*users, self.laptop, self.lost]
        self.texts: dict[str, list[str]] = {}
        self.files: dict[str, bytes] = {}
        self.operations: list[tuple[UpgradableDevice, str]] = []
        self.histories: dict[str, Json] = {}
        self.group_id = ""
        self.backup_directory = environment.allocate_path("backup")
        self.export_lines: list[bytes] = []
        self.archived_texts: dict[str, list[str]] = {}

    def send_text(self, sender: UpgradableDevice, group_id: str, text: str, **fields: str) -> str:
        self.texts[group_id].append(text)
        self.operations.append((sender, sender.send_message(group_id, text, **fields)))
        return self.operations[-1][1]

    def send_file(self, sender: UpgradableDevice, text: str) -> None:
        self.files[text] = os.urandom(FILE_SIZE // 2).hex().encode()
        self.texts[self.group_id].append(text)
        path = f"/v1/groups/{self.group_id}/files?name=list.txt&text={text}"
        with sender.open_response("POST", path, self.files[text]) as response:
            self.operations.append((sender, json.loads(response.read())["operation_id"]))

    def wait_for_texts(self, *readers: UpgradableDevice) -> None:
        for reader in readers:
            for group_id, texts in self.texts.items():
                self.require_texts(reader, group_id, texts)

    def require_texts(self, reader: UpgradableDevice, group_id: str, texts: list[str]) -> None:
        """Wait until `reader` shows exactly `texts`, each once and without a mark."""
        reader.wait_until_joined(group_id, TIMEOUT_S)
        expected = Counter(texts)
        poll_until(lambda: Counter(reader.get_texts(group_id)) == expected, TIMEOUT_S)
        messages = reader.get_messages(group_id)
        actual = Counter(it["text"] for it in messages if not it["after_removal"])
        require(
            actual == expected and len(messages) == len(texts),
            f"{reader.name} lacks {list(expected - actual)[:5]}, "
            f"and has the extra texts {list(actual - expected)[:5]}",
        )

    def create_history(self) -> None:
        """Dana is offline from before her invitations, so she later reads the relays' stores."""
        amina, bao, carlos = self.amina, self.bao, self.carlos
        amina.link_device(self.laptop)
        lost_id = amina.link_device(self.lost)
        self.dana.stop()
        self.dana.start(offline=True)
        for index in range(GROUP_COUNT):
            members = [bao, carlos, self.dana, self.erin, self.gita]
            group_id = amina.create_group(f"Group {index}", members)
            self.texts[group_id] = []
            for sender in (amina, bao, carlos, self.lost):
                sender.wait_until_joined(group_id, TIMEOUT_S)
                self.send_text(sender, group_id, f"early {sender.name} {index}")
        self.group_id = group_id
        batch = [f"batch {index}" for index in range(ROTATING_MESSAGE_COUNT)]
        bao.send_batch(group_id, batch)
        self.texts[group_id] += batch
        self.send_file(amina, "saved-file")
        self.wait_for_texts(amina, bao, carlos, self.lost)
        for sender in (carlos, self.lost):
            sender.wait_until_all_saved(TIMEOUT_S)

        amina.revoke_device(lost_id)
        for group_id in self.texts:
            amina.remove_member(group_id, carlos.get_user_id())
            self.send_text(amina, group_id, f"{SECRET_PREFIX} before the upgrade")
        self.wait_for_texts(amina, self.laptop, bao, self.erin, self.gita)
        for device in (amina, self.laptop, bao, self.erin):
            device.wait_until_all_saved(TIMEOUT_S)

    def create_archives(self) -> None:
        self.bao.run("backup", self.backup_directory)
        self.export_lines = self.amina.export_lines()
        self.archived_texts = copy.deepcopy(self.texts)

    def create_held_event(self) -> None:
        """Bao imports a reply whose parent is only on Erin's device, which is offline."""
        erin, parent = self.erin, {}
        erin.stop()
        erin.start(offline=True)
        for name in ("parent", "reply"):
            operation_id = self.send_text(erin, self.group_id, f"{SECRET_PREFIX} {name}", **parent)
            lines = erin.export_lines()
            parent = {"parent": erin.get_operation(operation_id)["event_id"]}
        self.bao.import_lines([it for it in lines if json.loads(it).get("id") == parent["parent"]])
        require(self.bao.get_status()["held"] > 0, "Bao holds no event")

    def queue_drafts(self) -> None:
        """The devices keep running, as they do between the upgrade of the relays and their own."""
        for device in (self.amina, self.laptop, self.bao):
            wait_until(lambda it=device: not get_connectivity(it)["edge"], "no edge", TIMEOUT_S)
        first_index = len(self.operations)
        for sender in (self.amina, self.laptop, self.bao, self.erin):
            for group_id in self.texts:
                self.send_text(sender, group_id, f"{SECRET_PREFIX} draft of {sender.name}")
        self.send_file(self.bao, f"{SECRET_PREFIX}-queued-file")
        states = Counter(it.get_operation(id)["state"] for it, id in self.operations[first_index:])
        require(states.keys() == {"queued"}, f"the drafts have the states {states}")

    def queue_changes(self) -> None:
        """Each of the first four groups gets another kind of change, and the last an addition."""
        amina, gita, group_ids = self.amina, self.gita, list(self.texts)
        path = f"/v1/groups/{group_ids[0]}/members/{self.bao.get_user_id()}/role"
        amina.request_json("PUT", path, {"role": "admin"})
        amina.request_json("PUT", f"/v1/groups/{group_ids[1]}/name", {"name": "Renamed"})
        amina.remove_member(group_ids[2], gita.get_user_id())
        gita.remove_member(group_ids[3], gita.get_user_id())
        amina.add_members(self.group_id, [self.farid])

    def wait_for_changes(self) -> None:
        group_ids, reader = list(self.texts), self.erin
        bao_id, gita_id = self.bao.get_user_id(), self.gita.get_user_id()
        conditions = {
            "promotion": lambda: reader.get_member_roles(group_ids[0])[bao_id] == "admin",
            "rename": lambda: reader.get_group_names()[group_ids[1]] == "Renamed",
            "removal": lambda: gita_id not in reader.get_member_roles(group_ids[2]),
            "leave": lambda: gita_id not in reader.get_member_roles(group_ids[3]),
            "addition": lambda: self.group_id in self.farid.get_group_names(),
        }
        for name, condition in conditions.items():
            wait_until(condition, f"the queued {name} has taken effect", TIMEOUT_S)

    def upgrade_network(self, is_control: bool) -> None:
        """Steps 1 and 2 of the changelog. Half of the processes are killed instead of stopped."""
        network = self.network
        for index, relay in enumerate(network.relays):
            relay.stop() if index % 2 else relay.process.kill()
        self.queue_drafts()
        self.queue_changes()
        network.binary = self.environment.binary
        if not is_control:
            network.start()
            wait_until(
                lambda: "version" in (get_connectivity(self.bao)["last_error"] or ""),
                "the earlier device reports the other protocol version",
                TIMEOUT_S,
            )
        for index, device in enumerate(self.devices):
            expected = self.histories[device.name] = read_history(device)
            device.stop() if index % 2 else device.process.kill()
            device.binary = self.environment.binary
            actual = read_history(device.start(offline=True))
            changed = [name for name in expected if actual[name] != expected[name]]
            require(not changed, f"the migration of {device.name} has changed its {changed}")
            device.stop()
        if is_control:
            network.start()
        for device in self.devices:
            if device is not self.dana:
                device.start()

    def check_archives(self) -> None:
        """Restore the earlier backup, and import the earlier export into a copy of Dana's store."""
        restored, importer = (
            UpgradableDevice(self.environment, name, self.environment.binary)
            for name in ("restored", "importer")
        )
        restored.run("restore", self.backup_directory, stdin=self.bao.recovery_key)
        shutil.copytree(self.dana.data_directory, importer.data_directory)
        importer.start(offline=True).import_lines(self.export_lines)
        for device in (restored.start(offline=True), importer):
            for group_id, texts in self.archived_texts.items():
                self.require_texts(device, group_id, texts)
            device.stop()

    def check_delivery(self) -> None:
        for sender, operation_id in self.operations:
            sender.wait_until_saved(operation_id, TIMEOUT_S)
        self.wait_for_changes()
        for sender in (self.amina, self.laptop, self.bao, self.erin):
            for group_id in self.texts:
                text = f"{SECRET_PREFIX} after the upgrade from {sender.name}"
                sender.wait_until_saved(self.send_text(sender, group_id, text), TIMEOUT_S)
        self.wait_for_texts(self.amina, self.laptop, self.bao, self.erin)
        # A zone is down when Dana first connects.
        stopped_relays = self.network.relays[::ZONE_COUNT]
        for relay in stopped_relays:
            relay.stop()
        self.wait_for_texts(self.dana.start())
        for reader in (self.dana, self.laptop):
            for message in reader.get_messages(self.group_id):
                if message["text"] in self.files:
                    self.require_file(reader, message)
        for relay in stopped_relays:
            relay.start()
        self.network.wait_until_ready(TIMEOUT_S)
        for device in (self.amina, self.laptop, self.bao, self.dana, self.erin):
            device.wait_until_all_saved(TIMEOUT_S)
            require(device.get_status()["held"] == 0, f"{device.name} still holds events")
            feed = self.histories[device.name]["feed"]
            require(read_history(device)["feed"][: len(feed)] == feed, "a feed has changed")

    def require_file(self, reader: UpgradableDevice, message: Json) -> None:
        def download_file() -> bytes | None:
            path = f"/v1/groups/{self.group_id}/messages/{message['event_id']}/attachment"
            with reader.open_response("GET", path) as response:
                return response.read() if response.status == 200 else None

        content = wait_until(download_file, f"{reader.name} has {message['text']}", TIMEOUT_S)
        require(content == self.files[message["text"]], f"{message['text']} has other content")

    def check_confidentiality(self) -> None:
        """The excluded devices and the new member get every event that the admin has."""
        lines = self.amina.export_lines()
        for device in (self.carlos, self.lost, self.farid, self.gita):
            device.import_lines(lines)
        time.sleep(1)
        for group_id in self.texts:
            for device, expected in ((self.carlos, "removed"), (self.lost, "device_revoked")):
                leaks = [it for it in device.get_texts(group_id) if it.startswith(SECRET_PREFIX)]
                require(not leaks, f"{device.name} reads {leaks}")
                actual = get_membership(device, group_id)
                require(actual == expected, f"{device.name} is {actual}; expected {expected}")
        for group_id in list(self.texts)[2:4]:
            leaks = [it for it in self.gita.get_texts(group_id) if "after the upgrade" in it]
            require(not leaks, f"gita reads {leaks}")
        texts = set(self.farid.get_texts(self.group_id))
        later = {it for it in self.texts[self.group_id] if "after the upgrade" in it}
        # The drafts of devices other than the adding one are concurrent with the addition.
        concurrent = {f"{SECRET_PREFIX} draft of {name}" for name in ("laptop", "bao", "erin")}
        concurrent.add(f"{SECRET_PREFIX}-queued-file")
        require(texts - concurrent == later, f"farid reads {texts}; expected {later}")

    def check_operator(self) -> None:
        """The earlier operator's directory still issues credentials and changes the relays."""
        relay = self.network.add_relays(1)[0].start()
        wait_until(relay.get_status, "the added relay answers", TIMEOUT_S)
        self.network.run("publish")
        self.network.wait_until_ready(TIMEOUT_S)
        tablet = self.network.create_device("tablet", ["--link"]).start()
        self.bao.link_device(tablet)
        self.wait_for_texts(tablet)


def find_violation(*steps: Callable[[], None]) -> str | None:
    try:
        for step in steps:
            step()
    except ContractError as error:
        return f"expected an upgrade without loss; got: {error}"
    return None


def check_upgrade(environment: Environment, is_control: bool) -> str | None:
    old_binary = environment.binary if is_control else get_binary("HOSKA_V6_BINARY")
    scenario = Scenario(environment, old_binary)
    scenario.create_history()
    scenario.create_archives()
    scenario.create_held_event()
    scenario.network.issue_credential("leaked")
    scenario.network.run("revoke-credential", "leaked")
    scenario.network.run("publish")
    return find_violation(
        lambda: scenario.upgrade_network(is_control),
        scenario.check_archives,
        scenario.check_delivery,
        scenario.check_confidentiality,
        scenario.check_operator,
    )


if __name__ == "__main__":
    run_script(check_upgrade)
