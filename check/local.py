"""A whole run on one machine, with process faults in place of network and power faults."""

import json
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from check.client import START_TIMEOUT_S, wait_until
from check.faults import FAULT_DURATION_S, DeviceFaultInjector
from check.host import Host
from check.population import create_population
from check.relays import Relay, RelayFaultInjector
from check.report import verify_records

RELAY_COUNT = 4
LINK_INTERVAL_S = 12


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


def inject_each_fault(relays: RelayFaultInjector, devices: DeviceFaultInjector) -> None:
    relays.pause_relay()
    devices.kill_devices()
    relays.wipe_relay()
    devices.pause_devices()
    relays.pause_all_but_one()
    devices.roll_back_devices()
    relays.kill_all_relays()
    devices.wipe_device()
    relays.roll_back_relay()
    relays.fill_all_relays()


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
            relay_injector = RelayFaultInjector(host.writer, relays, [0], seed)
            device_injector = DeviceFaultInjector(host.writer, recorders, seed)
            for _ in range(round_count):
                inject_each_fault(relay_injector, device_injector)
            time.sleep(FAULT_DURATION_S)
        finish_run(host, relays)
    return verify_records(device_directory, [record_path])
