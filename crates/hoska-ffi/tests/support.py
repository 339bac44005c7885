"""A network of real relays, and devices in the test's own process."""

import asyncio
import json
import os
import subprocess
import tempfile
import unittest
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

import hoska

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
# Only bounds a failing test.
TIMEOUT_SECONDS = 90

# UniFFI attaches the variants at run time, where a type checker cannot see them.
HoskaError: Any = hoska.HoskaError

Value = TypeVar("Value")


async def wait_until(poll: Callable[[], Awaitable[Value | None]]) -> Value:
    """Polls until `poll` returns a truthy value. An object that has not arrived counts as none."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            try:
                if value := await poll():
                    return value
            except HoskaError.NotFound:
                pass
            await asyncio.sleep(0.02)


async def wait_for_messages(device: hoska.Device, group_id: str, count: int) -> list[hoska.Message]:
    """Returns the group's messages once there are at least `count`."""

    async def list_messages() -> list[hoska.Message] | None:
        messages = (await device.list_messages(group_id, hoska.Order.ASCENDING)).messages
        return messages if len(messages) >= count else None

    return await wait_until(list_messages)


async def create_group(creator: hoska.Device, member: hoska.Device) -> str:
    """Creates a group of the two users and returns its ID."""
    contact = (await member.get_identity()).contact
    assert contact is not None
    return await creator.create_group(hoska.NewGroup(name="Water", contacts=[contact]))


class NetworkTestCase(unittest.IsolatedAsyncioTestCase):
    """Gives each test three relays and a temporary directory."""

    async def asyncSetUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="hoska-ffi-")))
        relays = self.root / "relays"
        command = ["cluster", "up", "--data-dir", str(relays), "--log-level", "error", "--json"]
        cluster = subprocess.Popen([BUILD_DIRECTORY / "hoska", *command], stdout=subprocess.DEVNULL)
        self.enterContext(cluster)
        self.addCleanup(cluster.terminate)
        manifest = relays / "cluster.json"
        await wait_until(lambda: asyncio.to_thread(manifest.exists))
        self.network_file = Path(json.loads(manifest.read_text())["network"])
        self.network = self.network_file.read_text()

    def open_device(
        self, name: str, *, offline: bool = False, lan: hoska.LanOptions | None = None
    ) -> hoska.Device:
        """Starts the store in the directory `name`."""
        device = hoska.Device(str(self.root / name), offline, lan)
        self.addAsyncCleanup(device.shutdown)
        return device

    def create_device(self, name: str, *, offline: bool = False) -> hoska.Device:
        """Creates the user `name` and starts its device."""
        hoska.create_user(str(self.root / name), self.network, name)
        return self.open_device(name, offline=offline)
