"""A whole run on one machine, with process faults in place of network and power faults."""

import json
import random
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from check.client import START_TIMEOUT_S, wait_until
from check.faults import FAULT_DURATION_S, DeviceFaultInjector, record_fault
from check.host import Host
from check.population import create_population
from check.recorder import DeviceRecorder
from check.report import verify_records

RELAY_COUNT = 4
LINK_INTERVAL_S = 12
# Longer than the ten-second promise, so that waiting for a paused relay is a violation.
RELAY_PAUSE_S = 18
RELAY_FULL_S = 12


class Relay:
    def __init__(self, command: list[str], data_directory: Path) -> None:
        self._command = command
        self.config_path = Path(command[command.index("--config") + 1])
        self.data_directory = data_directory
        self.start_process()

    def start_process(self) -> None:
        with self.data_directory.with_name("restarts.log").open("ab") as log:
            self.process = subprocess.Popen(self._command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


def start_relays(binary: Path, directory: Path, stack: ExitStack) -> tuple[Path, list[Relay]]:
    """Let `hoska cluster up` create a network, then run its relays as children of this process."""
    manifest_path = directory / "cluster.json"
    command = [str(binary), "cluster", "up", f"--data-dir={directory}", f"--relays={RELAY_COUNT}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(manifest_path.exists, START_TIMEOUT_S)
            manifest = json.loads(manifest_path.read_text())
        finally:
            process.terminate()
    relays = []
    for entry in manifest["relays"]:
        relays.append(Relay(entry["command"], Path(entry["data_dir"])))
        stack.callback(relays[-1].kill_process)
    return Path(manifest["network"]), relays


class FaultInjector:
    def __init__(
        self, host: Host, relays: list[Relay], recorders: list[DeviceRecorder], seed: int
    ) -> None:
        self._writer = host.writer
        self._relays = relays
        self._device_injector = DeviceFaultInjector(host.writer, recorders, seed)
        self._generator = random.Random(seed)

    def inject_each_fault(self) -> None:
        self.inject_relay_pause()
        self._device_injector.kill_devices()
        with record_fault(self._writer, "wipe a relay", faulty_relay_count=1):
            self._wipe_relay()
        self._device_injector.pause_devices()
        with record_fault(
            self._writer,
            "pause all relays but one",
            relay_count=1,
            faulty_relay_count=RELAY_COUNT - 1,
        ):
            self._pause_relays(RELAY_COUNT - 1)
        self._device_injector.roll_back_devices()
        with record_fault(
            self._writer, "kill all relays", relay_count=0, faulty_relay_count=RELAY_COUNT
        ):
            self._kill_relays()
        self._device_injector.wipe_device()
        with record_fault(self._writer, "roll back a relay", faulty_relay_count=1):
            self._roll_back_relay()
        self.inject_full_relays([0])

    def inject_relay_pause(self) -> None:
        with record_fault(self._writer, "pause a relay", faulty_relay_count=1):
            self._pause_relays(1)

    def inject_full_relays(self, hosts: list[int]) -> None:
        with record_fault(
            self._writer,
            "fill all relays",
            relay_count=0,
            faulty_relay_count=RELAY_COUNT,
            hosts=hosts,
            is_full=True,
        ):
            self._fill_relays()

    def _pause_relays(self, count: int) -> None:
        relays = self._generator.sample(self._relays, count)
        for relay in relays:
            relay.process.send_signal(signal.SIGSTOP)
        time.sleep(RELAY_PAUSE_S)
        for relay in relays:
            relay.process.send_signal(signal.SIGCONT)

    def _kill_relays(self) -> None:
        for relay in self._relays:
            relay.kill_process()
        time.sleep(FAULT_DURATION_S)
        for relay in self._relays:
            relay.start_process()

    def _fill_relays(self) -> None:
        configs = {relay: relay.config_path.read_text() for relay in self._relays}
        limits = "[limits]\nmax_stored_bytes = 1"
        self._restart_relays({it: text.replace("[limits]", limits) for it, text in configs.items()})
        time.sleep(RELAY_FULL_S)
        self._restart_relays(configs)

    def _restart_relays(self, configs: dict[Relay, str]) -> None:
        """No relay runs while a file is written, which can take seconds on a busy disk."""
        for relay in configs:
            relay.process.kill()
        for relay, config in configs.items():
            relay.process.wait()
            relay.config_path.write_text(config)
        for relay in configs:
            relay.start_process()

    def _wipe_relay(self) -> None:
        relay = self._generator.choice(self._relays)
        relay.kill_process()
        shutil.rmtree(relay.data_directory)
        relay.data_directory.mkdir()
        relay.start_process()

    def _roll_back_relay(self) -> None:
        relay = self._generator.choice(self._relays)
        backup_directory = relay.data_directory.with_name("backup")
        relay.kill_process()
        shutil.copytree(relay.data_directory, backup_directory)
        relay.start_process()
        time.sleep(FAULT_DURATION_S)
        relay.kill_process()
        shutil.rmtree(relay.data_directory)
        backup_directory.rename(relay.data_directory)
        relay.start_process()


def finish_run(host: Host, relays: list[Relay]) -> None:
    # A saved event has two copies, so the witness must do without any one relay.
    for relay in relays:
        relay.kill_process()
    for relay in relays[1:]:
        relay.start_process()
    host.run_audit()
    relays[0].start_process()
    host.run_settlement()


def run_locally(
    binary: Path, directory: Path, round_count: int, send_interval_s: float, seed: int
) -> bool:
    """Return whether the run satisfies every rule. `directory` keeps the stores and the record."""
    device_directory, record_path = directory / "devices", directory / "record.ndjson"
    with ExitStack() as stack:
        network_file, relays = start_relays(binary, directory / "relays", stack)
        create_population(binary, network_file, device_directory, host_count=1, seed=seed)
        host = Host(binary, device_directory, 0, record_path)
        with host.run_load(send_interval_s, LINK_INTERVAL_S, seed) as recorders:
            injector = FaultInjector(host, relays, recorders, seed)
            for _ in range(round_count):
                injector.inject_each_fault()
            time.sleep(FAULT_DURATION_S)
        finish_run(host, relays)
    return verify_records(device_directory, [record_path])
