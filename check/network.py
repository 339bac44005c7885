"""A network in three zones, and what its operator does."""

import json
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from check.client import run_command, wait_until
from check.record import Json, RecordWriter
from check.relays import Relay

ZONES = ("north", "south", "coast")
# A relay's port is also the group ID of its process.
FIRST_PORT = 7400
READINESS_TIMEOUT_S = 60


class Network:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        relay_count: int,
        writer: RecordWriter,
        stack: ExitStack,
    ) -> None:
        self._binary = binary
        self._directory = directory
        self._writer = writer
        self._stack = stack
        self._relays_by_port: dict[int, Relay] = {}
        self._zones_by_port: dict[int, str] = {}
        self._version = 0
        # The relays of the newest directory. The list is updated in place.
        self.relays: list[Relay] = []
        self.network_file = directory / "network.json"
        self._start_relays("create", [ZONES[index % len(ZONES)] for index in range(relay_count)])

    def _run_operator_command(self, *arguments: object) -> Json:
        options = ["--data-dir", self._directory]
        result: Json = json.loads(
            run_command(self._binary, "--json", "network", *arguments, *options)
        )
        self._version = result.get("directory_version", self._version)
        return result

    def _start_relays(self, command_name: str, zones: list[str]) -> None:
        new_zones = dict(enumerate(zones, FIRST_PORT + len(self._zones_by_port)))
        self._zones_by_port |= new_zones
        specifications = [
            f"127.0.0.1:{port},zone={zone},url=ws://127.0.0.1:{port}"
            for port, zone in new_zones.items()
        ]
        for entry in self._run_operator_command(command_name, *specifications)["relays"]:
            port, config_path = int(entry["address"].rpartition(":")[2]), Path(entry["config_file"])
            command = [str(self._binary), "relay", "--config", str(config_path), "--log-level=info"]
            relay = Relay(command, config_path.with_name("data"), gid=port)
            self._stack.callback(relay.kill_process)
            self._relays_by_port[port] = relay
            self.relays.append(relay)

    def list_ports(self, *zones: str) -> list[int]:
        return sorted(port for port in self._relays_by_port if self._zones_by_port[port] in zones)

    def list_relays(self, zone: str) -> list[Relay]:
        return [self._relays_by_port[port] for port in self.list_ports(zone)]

    def issue_credential(self, name: str) -> Path:
        """Return a new network file, because devices that share a credential share its quotas."""
        path = self._directory / f"{name}.network.json"
        self._run_operator_command("issue-credential", "--coordinator", "--output", path)
        return path

    def add_relays(self, zones: list[str]) -> None:
        self._start_relays("add-relay", zones)

    def drain_relay(self, port: int) -> None:
        self._run_operator_command("drain-relay", f"127.0.0.1:{port}")

    def remove_relay(self, port: int) -> Relay:
        self._run_operator_command("remove-relay", f"127.0.0.1:{port}")
        relay = self._relays_by_port.pop(port)
        self.relays.remove(relay)
        return relay

    def publish_directory(self, is_outage: bool) -> None:
        command = [str(self._binary), "network", "publish", f"--data-dir={self._directory}"]
        exit_code = subprocess.run(command, capture_output=True, check=False).returncode
        self._writer.append("publish", is_outage=is_outage, exit_code=exit_code)

    def record_readiness(self) -> None:
        """Wait as the operator's guide requires between changes, and record the last status."""
        command = [str(self._binary), "--json", "cluster", "status"]
        command.append(f"--data-dir={self._directory}")
        line: Json = {"start": time.time(), "directory_version": self._version}

        def poll_status() -> bool:
            time.sleep(0.5)
            result = subprocess.run(command, capture_output=True, check=False)
            statuses = [relay["status"] for relay in json.loads(result.stdout)["relays"]]
            line.update(exit_code=result.returncode, statuses=statuses)
            return all(is_settled(status, self._version) for status in statuses)

        wait_until(poll_status, READINESS_TIMEOUT_S)
        self._writer.append("readiness", **line)


def is_settled(status: Json | None, directory_version: int) -> bool:
    """Return whether a relay is ready under `directory_version`, with every copy made."""
    return (
        status is not None
        and status["is_ready"]
        and status["directory_version"] == directory_version
        and status["under_replicated_partition_count"] == 0
    )
