"""Relay processes, and their faults."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from check.faults import FAULT_DURATION_S, record_fault
from check.record import RecordWriter

# Longer than the ten-second promise, so that waiting for a paused relay is a violation.
RELAY_PAUSE_S = 18
RELAY_FULL_S = 12


class Relay:
    def __init__(self, command: list[str], data_directory: Path, gid: int | None = None) -> None:
        self._command = command
        self._gid = gid
        self.config_path = Path(command[command.index("--config") + 1])
        self.data_directory = data_directory
        self.start_process()

    def start_process(self) -> None:
        with self.data_directory.with_name("restarts.log").open("ab") as log:
            self.process = subprocess.Popen(self._command, stdout=log, stderr=log, group=self._gid)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


def kill_relays(relays: list[Relay]) -> None:
    """Signal all before waiting for any, because an exit can take a tenth of a second."""
    for relay in relays:
        relay.process.kill()
    for relay in relays:
        relay.process.wait()


@contextmanager
def pause_relays(relays: list[Relay]) -> Iterator[None]:
    for relay in relays:
        relay.process.send_signal(signal.SIGSTOP)
    yield
    for relay in relays:
        relay.process.send_signal(signal.SIGCONT)


class RelayFaultInjector:
    """`hosts` are the indexes of all hosts with devices."""

    def __init__(
        self, writer: RecordWriter, relays: list[Relay], hosts: list[int], seed: int
    ) -> None:
        self._writer = writer
        self._relays = relays
        self._hosts = hosts
        self._generator = random.Random(seed)

    def pause_relay(self) -> None:
        with record_fault(self._writer, "pause a relay", faulty_relay_count=1):
            self._pause_relays(1)

    def pause_all_but_one(self) -> None:
        count = len(self._relays) - 1
        description = "pause all relays but one"
        with record_fault(self._writer, description, 1, self._hosts, faulty_relay_count=count):
            self._pause_relays(count)

    def kill_all_relays(self) -> None:
        fields = {"faulty_relay_count": len(self._relays)}
        with record_fault(self._writer, "kill all relays", 0, self._hosts, **fields):
            kill_relays(self._relays)
            time.sleep(FAULT_DURATION_S)
            for relay in self._relays:
                relay.start_process()

    def fill_all_relays(self) -> None:
        fields = {"faulty_relay_count": len(self._relays), "is_full": True}
        with record_fault(self._writer, "fill all relays", 0, self._hosts, **fields):
            configs = {relay: relay.config_path.read_text() for relay in self._relays}
            limits = "[limits]\nmax_stored_bytes = 1"
            restart_relays({it: text.replace("[limits]", limits) for it, text in configs.items()})
            time.sleep(RELAY_FULL_S)
            restart_relays(configs)

    def wipe_relay(self) -> None:
        with record_fault(self._writer, "wipe a relay", faulty_relay_count=1):
            relay = self._generator.choice(self._relays)
            relay.kill_process()
            shutil.rmtree(relay.data_directory)
            relay.data_directory.mkdir()
            relay.start_process()

    def roll_back_relay(self) -> None:
        with record_fault(self._writer, "roll back a relay", faulty_relay_count=1):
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

    def _pause_relays(self, count: int) -> None:
        with pause_relays(self._generator.sample(self._relays, count)):
            time.sleep(RELAY_PAUSE_S)


def restart_relays(configs: dict[Relay, str]) -> None:
    """No relay runs while a file is written, which can take seconds on a busy disk."""
    kill_relays(list(configs))
    for relay, config in configs.items():
        relay.config_path.write_text(config)
    for relay in configs:
        relay.start_process()
