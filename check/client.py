"""The public interfaces: the command line and the HTTP API."""

import http.client
import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from check.record import Json

REQUEST_TIMEOUT_S = 60
START_TIMEOUT_S = 60
PAGE_LIMIT = 1000
OPERATION_FIELDS = ("state", "event_id", "relays", "error", "sealed_unsynced")

ProcessType = type["subprocess.Popen[bytes]"]


class UnreachableError(Exception):
    """The device did not answer, so the request may or may not have taken effect."""


class ApiError(Exception):
    """The device answered with an error status."""

    def __init__(self, request: str, status: int, body: bytes) -> None:
        super().__init__(f"{request} returned status {status}: {body[:300]!r}")
        self.status = status


def run_command(binary: Path, *arguments: object, input_text: str = "") -> str:
    """Run `binary` with `input_text` as its standard input, and return its standard output."""
    command = [str(binary), *map(str, arguments)]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with code {result.returncode}: {result.stderr}")
    return result.stdout


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


class Client:
    """A client of one run of one device, with a persistent connection per thread."""

    def __init__(self, api_file: Path, process: "subprocess.Popen[bytes]") -> None:
        api = json.loads(api_file.read_text())
        self._address: str = urlsplit(api["url"]).netloc
        self._headers = {"Authorization": f"Bearer {api['token']}"}
        self._process = process
        self._local = threading.local()

    def _create_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self._address, timeout=REQUEST_TIMEOUT_S)

    def request_bytes(self, method: str, path: str, body: bytes | None = None) -> bytes:
        if not hasattr(self._local, "connection"):
            self._local.connection = self._create_connection()
        connection: http.client.HTTPConnection = self._local.connection
        try:
            connection.request(method, path, body, self._headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise UnreachableError(f"{method} {path} failed: {error!r}") from error
        # A later run, or one of a copy of the store, keeps the port and has another token.
        if response.status == 401 and self._process.poll() is not None:
            raise UnreachableError(f"{method} {path} has reached another process")
        if response.status >= 300:
            raise ApiError(f"{method} {path}", response.status, content)
        return content

    def request_json(self, method: str, path: str, body: Json | None = None) -> Json:
        content = None if body is None else json.dumps(body).encode()
        result: Json = json.loads(self.request_bytes(method, path, content) or b"{}")
        return result

    def get_json(self, path: str) -> Json:
        return self.request_json("GET", path)

    def find_operation(self, operation_id: str) -> Json | None:
        try:
            operation = self.get_json(f"/v1/operations/{operation_id}")
        except ApiError as error:
            if error.status != 404:
                raise
            return None
        return {name: operation[name] for name in OPERATION_FIELDS}

    def follow_feed(self, after: int) -> Iterator[Json]:
        """Yield feed entries from the event stream until the connection ends."""
        headers = {**self._headers, "Accept": "text/event-stream", "Last-Event-ID": str(after)}
        try:
            with closing(self._create_connection()) as connection:
                connection.request("GET", "/v1/feed", headers=headers)
                for line in connection.getresponse():
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        yield json.loads(line.removeprefix(b"data:"))
        except (OSError, http.client.HTTPException) as error:
            raise UnreachableError(f"the feed stream after={after} failed: {error!r}") from error

    def list_feed(self, after: int = 0) -> list[Json]:
        entries: list[Json] = []
        while page := self.get_json(f"/v1/feed?after={after}&limit={PAGE_LIMIT}")["entries"]:
            entries += page
            after = page[-1]["sequence"]
        return entries

    def list_messages(self, group_id: str) -> list[Json]:
        path = f"/v1/groups/{group_id}/messages?limit={PAGE_LIMIT}"
        page = self.get_json(path)
        messages: list[Json] = page["messages"]
        while page["next_cursor"] is not None:
            page = self.get_json(f"{path}&cursor={page['next_cursor']}")
            messages += page["messages"]
        return messages


def start_device(
    binary: Path,
    data_directory: Path,
    *options: str,
    process_type: ProcessType = subprocess.Popen,
) -> tuple["subprocess.Popen[bytes]", Client]:
    """Run `hoska device`, with its log beside `data_directory`, and wait for its API."""
    api_file = data_directory / "api.json"
    api_file.unlink(missing_ok=True)
    command = [str(binary), "device", "--data-dir", str(data_directory), *options]
    log_path = data_directory.with_suffix(".log")
    with log_path.open("ab") as log:
        process = process_type(command, stdout=log, stderr=log)
    wait_until(lambda: api_file.exists() or process.poll() is not None, START_TIMEOUT_S)
    if not api_file.exists():
        process.kill()
        raise RuntimeError(f"the device in {data_directory} did not start; see {log_path}")
    return process, Client(api_file, process)


@contextmanager
def run_device(
    binary: Path,
    data_directory: Path,
    *options: str,
    process_type: ProcessType = subprocess.Popen,
) -> Iterator[Client]:
    """Run `hoska device` for the duration of the context, and end it with SIGKILL."""
    process, client = start_device(binary, data_directory, *options, process_type=process_type)
    try:
        yield client
    finally:
        process.kill()
        process.wait()
