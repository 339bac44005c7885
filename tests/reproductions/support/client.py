"""A client of the command line and the HTTP API. Requires Linux and Python 3.11."""

from __future__ import annotations

import http.client
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote, urlsplit

Json = dict[str, Any]
Result = TypeVar("Result")

PAGE_LIMIT = 10_000
START_TIMEOUT_S = 20.0
REQUEST_TIMEOUT_S = 40.0
TERMINATION_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
# They are below the ephemeral range, so that outgoing connections cannot take them.
UNALLOCATED_PORTS = iter(random.sample(range(20_000, 32_000), 12_000))


class ContractError(Exception):
    """The observed behavior differs from the contract."""


class HttpError(ContractError):
    """A response with a status outside 2xx."""

    def __init__(self, request_description: str, status: int, body: bytes) -> None:
        super().__init__(f"{request_description} returned status {status}: {body[:200]!r}")
        self.status = status
        self.body = body


def describe_error(error: Exception) -> str:
    if isinstance(error, KeyError):
        return f"missing field {error}"
    return str(error) if isinstance(error, ContractError) else repr(error)


def require(condition: object, message: str) -> None:
    if not condition:
        raise ContractError(message)


def allocate_port() -> int:
    """Return a free loopback port that no earlier call has returned."""
    for port in UNALLOCATED_PORTS:
        with socket.socket() as probe, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise ContractError("no free port")


def wait_until(
    condition: Callable[[], Result | None],
    description: str,
    timeout_s: float = 10.0,
    interval_s: float = 0.02,
) -> Result:
    """Return the first truthy result of `condition`, or raise after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        require(
            time.monotonic() < deadline,
            f"timeout after {timeout_s:g} s waiting until {description}",
        )
        time.sleep(interval_s)
    return result


def read_parent_pid(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


class Process:
    """A process addressed through a pidfd, so that a reused pid is never signaled."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.descriptor = os.pidfd_open(pid)

    def send_signal(self, signal_number: int) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.descriptor, signal_number)

    def wait_for_exit(self, timeout_s: float) -> bool:
        return bool(select.select([self.descriptor], [], [], timeout_s)[0])

    def is_running(self) -> bool:
        return not self.wait_for_exit(0)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        require(self.wait_for_exit(10), f"pid {self.pid} is running 10 s after SIGKILL")


class Environment:
    """A context manager that owns a temporary directory and every process started through it."""

    def __init__(self, binary: Path) -> None:
        self.binary = str(binary.resolve())
        self.root = Path(tempfile.mkdtemp(prefix="hoska-acceptance-"))
        self._children: list[subprocess.Popen[bytes]] = []
        self._processes: list[Process] = []
        self._directory_count = 0

    def __enter__(self) -> Environment:
        self._handlers = {
            number: signal.signal(number, self._handle_signal) for number in TERMINATION_SIGNALS
        }
        return self

    def __exit__(self, *_: object) -> None:
        self._release_resources()
        for number, handler in self._handlers.items():
            signal.signal(number, handler)

    def _handle_signal(self, signal_number: int, _frame: object) -> None:
        self._release_resources()
        raise SystemExit(128 + signal_number)

    def _release_resources(self) -> None:
        for number in TERMINATION_SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        # Children are reaped only here, so their process group IDs cannot have been reused.
        for child in self._children:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        while self._processes:
            process = self._processes.pop()
            process.kill()
            os.close(process.descriptor)
        while self._children:
            self._children.pop().wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def allocate_path(self, name: str) -> Path:
        self._directory_count += 1
        return self.root / f"{name}-{self._directory_count}"

    def track_process(self, pid: int) -> Process:
        self._processes.append(Process(pid))
        return self._processes[-1]

    def start_process(self, command: Sequence[str], log_path: Path) -> Process:
        with log_path.open("ab") as log:
            child = subprocess.Popen(
                command,
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._children.append(child)
        return self.track_process(child.pid)

    def start_server(self, command: Sequence[str], ready_path: Path) -> tuple[Process, Json]:
        """Start `command`, wait until it writes `ready_path`, and return that file's JSON."""
        ready_path.unlink(missing_ok=True)
        log_path = ready_path.parent.with_suffix(".log")
        process = self.start_process(command, log_path)
        description = f"{ready_path.relative_to(self.root)} exists"
        wait_until(
            lambda: ready_path.exists() or not process.is_running(),
            description,
            START_TIMEOUT_S,
            0.002,
        )
        require(
            process.is_running(),
            f"process exited before {description}: {log_path.read_bytes()[-300:]!r}",
        )
        return process, json.loads(ready_path.read_text())

    def start_cluster(self, relay_count: int = 3) -> Cluster:
        data_directory = self.allocate_path("cluster")
        command = [
            self.binary,
            "cluster",
            "up",
            "--data-dir",
            str(data_directory),
            "--relays",
            str(relay_count),
        ]
        process, manifest = self.start_server(command, data_directory / "cluster.json")
        relays = []
        for relay in manifest["relays"]:
            pid = relay["pid"]
            require(
                read_parent_pid(pid) == process.pid,
                f"relay pid {pid} is not a child of `hoska cluster up`",
            )
            data_directory = self.root / relay["data_dir"]
            relays.append(
                Relay(self, relay["id"], data_directory, relay["command"], self.track_process(pid))
            )
        return Cluster(self, process, manifest["network"], relays)


@dataclass
class Relay:
    """Use `process.send_signal` for SIGSTOP and SIGCONT, and `process.kill` for SIGKILL."""

    environment: Environment
    id: str
    data_directory: Path
    command: list[str]
    process: Process

    def erase_data(self) -> None:
        """Kill the relay and leave its data directory empty."""
        self.process.kill()
        is_temporary = self.data_directory.resolve().is_relative_to(self.environment.root.resolve())
        require(
            is_temporary,
            f"relay data_dir {self.data_directory} is outside the cluster's --data-dir",
        )
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()

    def restart(self) -> None:
        self.process.kill()
        self.process = self.environment.start_process(
            self.command, self.environment.root / "relays.log"
        )


@dataclass
class Cluster:
    environment: Environment
    process: Process
    network: str
    relays: list[Relay]

    def create_device(self, name: str, link: bool = False) -> Device:
        """Run `hoska init`. The returned device is not started."""
        device = Device(self.environment, name)
        command = [
            self.environment.binary,
            "init",
            "--data-dir",
            str(device.data_directory),
            "--network",
            self.network,
        ]
        command += ["--link"] if link else ["--name", name]
        result = subprocess.run(
            command, cwd=self.environment.root, capture_output=True, timeout=START_TIMEOUT_S
        )
        require(
            result.returncode == 0,
            f"hoska init exited with code {result.returncode}: {result.stderr[-300:]!r}",
        )
        return device


class Device:
    process: Process
    url: str
    token: str

    def __init__(self, environment: Environment, name: str) -> None:
        self.environment = environment
        self.name = name
        self.data_directory = environment.allocate_path(name)

    def start(self, offline: bool = False, command_prefix: Sequence[str] = ()) -> Device:
        command = [
            *command_prefix,
            self.environment.binary,
            "device",
            "--data-dir",
            str(self.data_directory),
        ]
        command += ["--offline"] if offline else []
        self.process, api = self.environment.start_server(command, self.data_directory / "api.json")
        self.url, self.token = api["url"], api["token"]
        require(
            urlsplit(self.url).hostname in ("127.0.0.1", "::1", "localhost"),
            f"url {self.url} is not loopback",
        )
        return self

    def stop(self) -> None:
        """Send SIGTERM, then SIGKILL after at most 2 s."""
        self.process.send_signal(signal.SIGTERM)
        self.process.wait_for_exit(2)
        self.process.kill()

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> Iterator[http.client.HTTPResponse]:
        description = f"{method} {path} on {self.name}"
        all_headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        connection = http.client.HTTPConnection(
            urlsplit(self.url).netloc, timeout=REQUEST_TIMEOUT_S
        )
        try:
            with closing(connection):
                connection.request(method, path, body, all_headers)
                with connection.getresponse() as response:
                    if not 200 <= response.status < 300:
                        raise HttpError(description, response.status, response.read())
                    yield response
        except (OSError, http.client.HTTPException) as error:
            raise ContractError(f"{description} failed: {error!r}") from error

    def request_json(self, method: str, path: str, body: Json | None = None) -> Json:
        """Send `body` as JSON. An empty response body is returned as `{}`."""
        content = None if body is None else json.dumps(body).encode()
        headers = None if body is None else {"Content-Type": "application/json"}
        with self.open_response(method, path, content, headers) as response:
            return json.loads(response.read() or b"{}")

    def get_identity(self) -> Json:
        return self.request_json("GET", "/v1/me")

    def get_user_id(self) -> str:
        return self.get_identity()["user_id"]

    def get_status(self) -> dict[str, int]:
        return self.request_json("GET", "/v1/status")

    def link_device(self, sibling: Device) -> str:
        body = {"link_request": sibling.get_identity()["link_request"]}
        return self.request_json("POST", "/v1/devices", body)["device_id"]

    def revoke_device(self, device_id: str) -> None:
        self.request_json("DELETE", f"/v1/devices/{device_id}")

    def create_group(self, name: str, members: Sequence[Device]) -> str:
        contacts = [member.get_identity()["contact"] for member in members]
        return self.request_json("POST", "/v1/groups", {"name": name, "contacts": contacts})[
            "group_id"
        ]

    def get_group_names(self) -> dict[str, str]:
        return {
            group["group_id"]: group["name"]
            for group in self.request_json("GET", "/v1/groups")["groups"]
        }

    def get_member_roles(self, group_id: str) -> dict[str, str]:
        members = self.request_json("GET", f"/v1/groups/{group_id}")["members"]
        return {member["user_id"]: member["role"] for member in members}

    def add_members(self, group_id: str, members: Sequence[Device], **fields: str) -> None:
        contacts = [member.get_identity()["contact"] for member in members]
        self.request_json(
            "POST", f"/v1/groups/{group_id}/members", {"contacts": contacts, **fields}
        )

    def remove_member(self, group_id: str, user_id: str) -> None:
        self.request_json("DELETE", f"/v1/groups/{group_id}/members/{user_id}")

    def send_message(self, group_id: str, text: str, **fields: str) -> str:
        return self.request_json(
            "POST", f"/v1/groups/{group_id}/messages", {"text": text, **fields}
        )["operation_id"]

    def send_batch(self, group_id: str, texts: Sequence[str]) -> list[str]:
        body = {"messages": [{"text": text} for text in texts]}
        return self.request_json("POST", f"/v1/groups/{group_id}/messages/batch", body)[
            "operation_ids"
        ]

    def get_operation(self, operation_id: str) -> Json:
        return self.request_json("GET", f"/v1/operations/{operation_id}")

    def wait_until_saved(self, operation_id: str, timeout_s: float = 10.0) -> Json:
        def get_saved_operation() -> Json | None:
            operation = self.get_operation(operation_id)
            require(operation["state"] != "failed", f"operation on {self.name} failed: {operation}")
            return operation if operation["state"] == "saved" else None

        return wait_until(
            get_saved_operation, f"operation {operation_id} on {self.name} is saved", timeout_s
        )

    def get_messages(self, group_id: str, limit: int = PAGE_LIMIT) -> list[Json]:
        """Return all messages in display order, requesting `limit` per page."""
        messages: list[Json] = []
        cursor_parameter = ""
        while True:
            page = self.request_json(
                "GET", f"/v1/groups/{group_id}/messages?limit={limit}{cursor_parameter}"
            )
            require(
                len(page["messages"]) <= limit,
                f"page has {len(page['messages'])} messages with limit={limit}",
            )
            messages += page["messages"]
            if page["next_cursor"] is None:
                return messages
            next_parameter = "&cursor=" + quote(str(page["next_cursor"]), safe="")
            require(
                next_parameter != cursor_parameter,
                f"next_cursor {page['next_cursor']!r} did not advance",
            )
            cursor_parameter = next_parameter

    def get_feed(self, after: int = 0) -> list[Json]:
        """Return all entries with a sequence greater than `after`."""
        entries: list[Json] = []
        while page := self.request_json("GET", f"/v1/feed?after={after}&limit={PAGE_LIMIT}")[
            "entries"
        ]:
            require(
                page[0]["sequence"] > after,
                f"feed returned sequence {page[0]['sequence']} for after={after}",
            )
            entries += page
            after = page[-1]["sequence"]
        return entries

    def export_lines(self) -> list[bytes]:
        with self.open_response(
            "POST", "/v1/export", b"{}", {"Content-Type": "application/json"}
        ) as response:
            return response.read().splitlines()

    def import_lines(self, lines: Sequence[bytes]) -> dict[str, int]:
        body = b"\n".join(lines) + b"\n"
        with self.open_response(
            "POST", "/v1/import", body, {"Content-Type": "application/x-ndjson"}
        ) as response:
            return json.loads(response.read())
