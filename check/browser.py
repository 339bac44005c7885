"""A run on one machine in which four devices are the installable app, each in its own browser."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from check.client import UnreachableError, run_command, start_device
from check.faults import FAULT_DURATION_S, record_fault
from check.host import Host
from check.local import LINK_INTERVAL_S, RELAY_COUNT, finish_run, start_relays
from check.population import BACKUP_PASSPHRASE, MANIFEST_NAME, Device, create_population
from check.recorder import DeviceRecorder
from check.relays import RelayFaultInjector
from check.report import verify_records

BRIDGE = Path(__file__).parent.parent / "crates/hoska/web/tests/app/bridge.js"
# One that removes members, one that revokes devices, one that is removed, and one in every group.
BROWSER_DEVICE_NAMES = ("admin0", "linker0", "guest0", "member0")
BROWSER_HOST = 1
# Longer than the ten-second promise, and than several membership changes of each admin.
DEAD_ZONE_S = 15
# About half of what the import of the keys takes with its cascade.
CASCADE_DELAY_S = 0.1


class BrowserProcess(subprocess.Popen[bytes]):
    """A bridge. Its signals first go to every process of its browser."""

    def _get_directory(self) -> Path:
        assert isinstance(self.args, list)
        return Path(self.args[self.args.index("--data-dir") + 1])

    def send_signal(self, sig: int) -> None:
        pid_file = self._get_directory() / "browser.pid"
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            group_id = int(pid_file.read_text())
            if sig == signal.SIGKILL:
                pid_file.unlink()
            os.killpg(group_id, sig)
        super().send_signal(sig)

    def wait(self, timeout: float | None = None) -> int:
        code = super().wait(timeout)
        # A profile's locks are dangling links, which a copy of the store cannot follow.
        for path in self._get_directory().glob("profile/*"):
            if path.is_symlink():
                path.unlink()
        return code


class BrowserRecorder(DeviceRecorder):
    process_type = BrowserProcess

    def _find_recovery_start(self) -> int:
        """Compare the whole feed. A restored store refuses the sequences that it has skipped."""
        return 0


class BrowserHost(Host):
    def _create_recorder(self, device: Device) -> DeviceRecorder:
        return BrowserRecorder(BRIDGE, self._directory, device, self.writer)


class MixedHost(BrowserHost):
    """Runs the devices of both hosts. Only the network faults tell them apart."""

    def __init__(self, binary: Path, directory: Path, record_path: Path) -> None:
        super().__init__(binary, directory, 0, record_path)
        self._devices = self._population.devices

    def _create_recorder(self, device: Device) -> DeviceRecorder:
        host_type = BrowserHost if device.host == BROWSER_HOST else Host
        return host_type._create_recorder(self, device)


def serve_app(binary: Path, app_directory: Path, stack: ExitStack) -> None:
    """Serve the app, and set the environment variables that a bridge needs."""
    command = [f"{binary}-app", "serve", str(app_directory), "--listen=127.0.0.1:0"]
    server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    stack.callback(server.kill)
    assert server.stdout is not None
    os.environ["HOSKA_APP_URL"] = server.stdout.readline().strip()
    os.environ["HOSKA_BACKUP_PASSPHRASE"] = BACKUP_PASSPHRASE


def move_devices_to_browsers(binary: Path, directory: Path, host: int) -> None:
    """Replace the store of each browser device with a backup, which its browser restores."""
    manifest = json.loads((directory / MANIFEST_NAME).read_text())
    for device in manifest["devices"]:
        if device["name"] in BROWSER_DEVICE_NAMES:
            device["host"] = host
            store, backup = directory / device["name"], directory / "backup"
            options = ["--passphrase", "--data-dir", store, backup]
            run_command(binary, "backup", *options, input_text=BACKUP_PASSPHRASE)
            shutil.rmtree(store)
            store.mkdir()
            backup.rename(store / "backup")
            # The first start downloads the app, which a start without a connection needs.
            process, _ = start_device(BRIDGE, store, process_type=BrowserProcess)
            process.kill()
            process.wait()
    (directory / MANIFEST_NAME).write_text(json.dumps(manifest, indent=1))


def kill_during_cascade(recorder: DeviceRecorder, source: DeviceRecorder) -> None:
    """Import the messages of `source` without their keys, and kill while the keys release them."""
    lines = source.client.request_bytes("POST", "/v1/export", b"{}").splitlines()
    feed = source.client.list_feed()
    message_ids = {entry["event_id"] for entry in feed if entry["kind"] == "message"}
    messages = [line for line in lines if json.loads(line)["id"] in message_ids]
    client = recorder.client
    client.request_bytes("POST", "/v1/import", b"\n".join(messages))
    held_count = client.get_json("/v1/status")["held"]
    print(f"{recorder.device.name} holds {held_count} events before the cascade")
    if held_count == 0:
        recorder.record("error", message="no event is held, so there is no cascade to interrupt")

    def import_keys() -> None:
        with contextlib.suppress(UnreachableError):
            client.request_bytes("POST", "/v1/import", b"\n".join(set(lines) - set(messages)))

    threading.Thread(target=import_keys).start()
    time.sleep(CASCADE_DELAY_S)
    recorder.kill_process()
    recorder.start_process()


def inject_browser_faults(host: Host, recorders: list[DeviceRecorder], dead_zone: Path) -> None:
    browsers = [recorder for recorder in recorders if recorder.device.host == BROWSER_HOST]
    by_name = {recorder.device.name: recorder for recorder in recorders}
    with record_fault(host.writer, "kill every browser"):
        for recorder in browsers:
            recorder.kill_process()
            recorder.start_process()
    with record_fault(host.writer, "suspend every browser"):
        for recorder in browsers:
            recorder.pause_process()
        time.sleep(FAULT_DURATION_S)
        for recorder in browsers:
            recorder.resume_process()

    time.sleep(FAULT_DURATION_S)
    start = time.time()
    dead_zone.touch()
    time.sleep(DEAD_ZONE_S)
    kill_during_cascade(by_name["member0"], by_name["member1"])
    dead_zone.unlink()
    sides = [
        {"hosts": [0], "relay_count": RELAY_COUNT},
        {"hosts": [BROWSER_HOST], "relay_count": 0},
    ]
    host.writer.append(
        "fault", time=start, end=time.time(), description="a dead zone of the browsers", sides=sides
    )


def run_with_browsers(
    binary: Path, directory: Path, app_directory: Path, send_interval_s: float, seed: int
) -> bool:
    """Return whether the run satisfies every rule. `HOSKA_BROWSER` selects the browser."""
    directory = directory.absolute()
    device_directory, record_path = directory / "devices", directory / "record.ndjson"
    dead_zone = directory / "dead-zone"
    with ExitStack() as stack:
        serve_app(binary, app_directory, stack)
        os.environ["HOSKA_DEAD_ZONE_FILE"] = str(dead_zone)
        network_file, relays = start_relays(binary, directory / "relays", stack)
        create_population(binary, network_file, device_directory, host_count=1, seed=seed)
        move_devices_to_browsers(binary, device_directory, BROWSER_HOST)
        host = MixedHost(binary, device_directory, record_path)
        with host.run_load(send_interval_s, LINK_INTERVAL_S, seed) as recorders:
            inject_browser_faults(host, recorders, dead_zone)
            injector = RelayFaultInjector(host.writer, relays, [0, BROWSER_HOST], seed)
            injector.pause_relay()
            injector.fill_all_relays()
            time.sleep(FAULT_DURATION_S)
        finish_run(host, relays)
    return verify_records(device_directory, [record_path])
