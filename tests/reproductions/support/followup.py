"""Code that the reproduction scripts of this directory share."""

from __future__ import annotations

import base64
import json
import os
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from support.client import (
    Device,
    Environment,
    HttpError,
    Json,
    Process,
    require,
    wait_until,
)
from support.client import allocate_port as allocate_port
from support.common import get_group, run_command


class Relay:
    """A relay whose `NAME` directory was copied out of the operator's directory, as onto its own
    machine.
    """

    def __init__(self, network: Network, description: Json, metrics_port: int) -> None:
        self.network = network
        self.id, self.address, self.metrics_port = (
            description["id"],
            description["address"],
            metrics_port,
        )
        self.root = network.environment.allocate_path("relay")
        subprocess.run(
            ["cp", "-rT", Path(description["config_file"]).parent, self.root], check=True
        )
        self.config_file, self.data_directory = self.root / "relay.toml", self.root / "data"
        self.log_path = self.root.with_suffix(".log")
        self.process: Process | None = None

    def start(self) -> Relay:
        command = [
            *self.network.command_prefix,
            self.network.binary,
            "relay",
            "--config",
            str(self.config_file),
        ]
        command += ["--log-level", "info"]
        self.process = self.network.environment.start_process(command, self.log_path)
        return self

    def stop(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGTERM)
            self.process.wait_for_exit(6)
            self.process.kill()

    def request_path(self, path: str) -> tuple[int, str]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.metrics_port}{path}", timeout=3) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return 0, ""

    def is_ready(self) -> bool:
        return self.request_path("/ready")[0] == 200

    def get_status(self) -> Json:
        return json.loads(self.request_path("/ready")[1] or "{}")

    def get_metrics(self) -> dict[str, float]:
        lines = (
            line.rsplit(" ", 1)
            for line in self.request_path("/metrics")[1].splitlines()
            if line[0] != "#"
        )
        return {name.removeprefix("hoska_relay_"): float(value) for name, value in lines}


class Network:
    def __init__(
        self, environment: Environment, relay_count: int = 3, binary: str | None = None
    ) -> None:
        self.environment, self.binary = environment, binary or environment.binary
        self.directory = environment.allocate_path("network")
        self.relays: list[Relay] = []
        self.command_prefix: Sequence[str] = ()
        self.add_relays(relay_count, "create")

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Run `hoska network ARGUMENTS` on the operator's directory."""
        return run_command(
            self.binary, "network", *arguments, "--data-dir", self.directory, check=check
        )

    def run_cluster_status(self) -> subprocess.CompletedProcess[str]:
        return run_command(
            self.binary, "cluster", "status", "--data-dir", self.directory, check=False
        )

    def add_relays(self, count: int, command: str = "add-relay") -> list[Relay]:
        """Provision `count` relays. They are not started."""
        metrics_ports = {f"127.0.0.1:{allocate_port()}": allocate_port() for _ in range(count)}
        specifications = [
            f"{address},metrics=127.0.0.1:{port}" for address, port in metrics_ports.items()
        ]
        descriptions = json.loads(self.run(command, *specifications, "--json").stdout)["relays"]
        relays = [
            Relay(self, description, metrics_ports[description["address"]])
            for description in descriptions
        ]
        self.relays += relays
        return relays

    def start(self) -> Network:
        for relay in self.relays:
            relay.start()
        self.wait_until_ready()
        return self

    def wait_until_ready(self, timeout_s: float = 30) -> None:
        wait_until(
            lambda: self.run_cluster_status().returncode == 0,
            "every relay is ready",
            timeout_s,
            0.2,
        )

    def issue_credential(self, name: str) -> Path:
        path = self.environment.allocate_path("credential") / f"{name}.json"
        self.run("issue-credential", "--output", path)
        return path

    def create_device(
        self, name: str, mode: Sequence[str] = (), stdin: str = ""
    ) -> CommandLineDevice:
        """Run `hoska init` with a new credential. `mode` replaces `--name NAME`. The device is not
        started.
        """
        device = CommandLineDevice(self.environment, name, self.binary)
        arguments = [
            "--network",
            self.issue_credential(name),
            *(mode or ["--name", name]),
            "--json",
        ]
        device.recovery_key = json.loads(device.run("init", *arguments, stdin=stdin).stdout)[
            "recovery_key"
        ]
        return device


class CommandLineDevice(Device):
    recovery_key: str

    def __init__(self, environment: Environment, name: str, binary: str) -> None:
        super().__init__(environment, name)
        self.binary = binary

    def run(
        self, *arguments: object, stdin: str = "", check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        return run_command(
            self.binary, *arguments, "--data-dir", self.data_directory, stdin=stdin, check=check
        )

    def get_texts(self, group_id: str) -> list[str]:
        return [message["text"] for message in self.get_messages(group_id)]

    def wait_until_joined(self, group_id: str, timeout_s: float = 20) -> None:
        wait_until(lambda: group_id in self.get_group_names(), f"{self.name} has joined", timeout_s)

    def wait_until_all_saved(self, timeout_s: float = 30) -> None:
        wait_until(
            lambda: self.get_status()["unsaved"] == 0,
            f"{self.name} has nothing unsaved",
            timeout_s,
            0.05,
        )


def enter_network_namespace() -> None:
    """Execute this script again with its own loopback interface, unless it already has one."""
    if not os.environ.get("HOSKA_IN_NETWORK_NAMESPACE"):
        options = ["--net", *([] if os.geteuid() == 0 else ["--map-root-user"])]
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, *sys.argv],
            {**os.environ, "HOSKA_IN_NETWORK_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def request_status(
    device: Device, method: str, path: str, body: Json | None = None
) -> tuple[int, bytes]:
    """Return the HTTP status and the body, also for an error."""
    try:
        with device.open_response(
            method, path, None if body is None else json.dumps(body).encode()
        ) as response:
            return response.status, response.read()
    except HttpError as error:
        return error.status, error.body


def restore_device(original: CommandLineDevice, backup_directory: Path) -> CommandLineDevice:
    """Return a stopped device that `hoska restore` has created from `backup_directory`."""
    device = CommandLineDevice(original.environment, "restored", original.binary)
    device.run("restore", backup_directory, stdin=original.recovery_key + "\n")
    return device


def create_group_with_dropped_member(
    creator: CommandLineDevice, admin: CommandLineDevice, member: CommandLineDevice
) -> str:
    """`admin` adds `member` offline, concurrently with its own removal. Stops `admin`, and returns
    the group ID.
    """
    group_id = creator.create_group("relief", [])
    creator.add_members(group_id, [admin], role="admin")
    admin.wait_until_joined(group_id)
    creator.wait_until_all_saved()
    admin.stop()
    admin.start(offline=True)
    creator.remove_member(group_id, admin.get_user_id())
    creator.wait_until_all_saved()
    admin.add_members(group_id, [member])
    member.import_lines(admin.export_lines())
    admin.stop()
    member.wait_until_joined(group_id)
    wait_until(
        lambda: get_group(member, group_id)["membership"] == "dropped", "the member is dropped", 30
    )
    wait_until(
        lambda: get_group(creator, group_id)["dropped_users"], "the creator lists the dropped user"
    )
    return group_id


def flip_bit_in_held_reply(
    sender: CommandLineDevice, reader: CommandLineDevice, group_id: str, offset: int | None
) -> str:
    """Make `reader` hold a saved reply without its parent, stop it, and flip a bit at `offset` of
    the stored envelope.

    With `offset=None` nothing is damaged. Returns the event ID of the reply.
    """
    reader.stop()
    parent_id = sender.wait_until_saved(sender.send_message(group_id, "parent"))["event_id"]
    reply_id = sender.wait_until_saved(sender.send_message(group_id, "reply", parent=parent_id))[
        "event_id"
    ]
    line = next(line for line in sender.export_lines() if json.loads(line)["id"] == reply_id)
    reader.start(offline=True).import_lines([line])
    require(reader.get_status()["held"] == 1, "the reply is not held")
    reader.stop()
    envelope, path = (
        base64.b64decode(json.loads(line)["envelope"]),
        reader.data_directory / "device.db",
    )
    content = bytearray(path.read_bytes())
    require(
        content.count(envelope) == 1,
        f"device.db has {content.count(envelope)} copies of the envelope; expected 1",
    )
    if offset is not None:
        content[content.index(envelope) + offset % len(envelope)] ^= 0x40
        path.write_bytes(content)
    return reply_id
