"""Networks that are provisioned with `hoska network`, and devices that can change their binary."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from support.client import (
    Device,
    Environment,
    Json,
    Process,
    require,
    wait_until,
)
from support.client import allocate_port as allocate_port
from support.common import RelayClock, run_command

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/hoska/tests/fixtures"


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
        self,
        environment: Environment,
        relay_count: int = 3,
        binary: str | None = None,
        zone_count: int | None = None,
    ) -> None:
        self.zone_count = zone_count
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
            f"{address},metrics=127.0.0.1:{port}"
            + (f",zone=zone{index % self.zone_count}" if self.zone_count else "")
            for index, (address, port) in enumerate(metrics_ports.items(), len(self.relays))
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
    ) -> UpgradableDevice:
        """Run `hoska init` with a new credential. `mode` replaces `--name NAME`. The device is not
        started.
        """
        device = UpgradableDevice(self.environment, name, self.binary)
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


class UpgradableDevice(Device):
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

    def start(self, offline: bool = False, command_prefix: Sequence[str] = ()) -> UpgradableDevice:
        original_binary, self.environment.binary = self.environment.binary, self.binary
        try:
            super().start(offline, command_prefix)
        finally:
            self.environment.binary = original_binary
        return self

    def queue_message(self) -> UpgradableDevice:
        """Give the stopped device events that it uploads as soon as a relay admits it."""
        self.start(offline=True).send_message(self.create_group("Queued", []), "queued")
        self.stop()
        return self

    def is_admitted(self, empty_relay: Relay) -> bool:
        """A relay is the `edge` from its handshake on, so also just before it refuses. A shorter
        admission leaves the events of `queue_message` on `empty_relay`.
        """
        if empty_relay.get_status()["event_count"]:
            return True
        connectivity = self.request_json("GET", "/v1/connectivity")
        time.sleep(1 if connectivity["edge"] else 0)
        return bool(connectivity["edge"] and self.request_json("GET", "/v1/connectivity")["edge"])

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


class ResizableDisk:
    """A tmpfs at `path`. Call `enter_mount_namespace` first."""

    def __init__(self, path: Path, size_mib: int) -> None:
        self.path = path
        path.mkdir(exist_ok=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True
        )

    def __enter__(self) -> ResizableDisk:
        return self

    def __exit__(self, *_: object) -> None:
        subprocess.run(["umount", "--lazy", self.path], check=True)

    def resize(self, size_mib: float) -> None:
        subprocess.run(
            ["mount", "-o", f"remount,size={int(size_mib * 1024)}k", self.path], check=True
        )


def enter_mount_namespace(*extra_options: str) -> None:
    """Execute this script again under `unshare --mount EXTRA_OPTIONS`, unless it already runs
    there.
    """
    if not os.environ.get("HOSKA_IN_MOUNT_NAMESPACE"):
        options = ["--mount", *extra_options, *([] if os.geteuid() == 0 else ["--map-root-user"])]
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, *sys.argv],
            {**os.environ, "HOSKA_IN_MOUNT_NAMESPACE": "1"},
        )


def expire_messages(
    environment: Environment, message_count: int
) -> tuple[Network, UpgradableDevice, UpgradableDevice, str]:
    """Return a network that has expired a group's older epochs, their stopped sender and reader,
    and the group ID.
    """
    clock, network = RelayClock(environment), Network(environment)
    network.command_prefix = clock.command_prefix
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (
        network.create_device("sender").start(),
        network.create_device("reader").start(),
    )
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    reader.stop()
    sender.send_batch(group_id, [f"message {index}" for index in range(message_count)])
    sender.wait_until_all_saved()
    time.sleep(1.5)
    sender.stop()
    clock.advance_hours(31 * 24)
    time.sleep(3)
    network.wait_until_ready()
    require(
        all(relay.get_metrics()["expired_events_total"] > 0 for relay in network.relays),
        "nothing has expired",
    )
    return network, sender, reader, group_id
