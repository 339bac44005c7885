"""`wait_for_feed` waits silently on a position beyond the feed, which `read_feed` refuses."""

import asyncio
import importlib
import os
import shutil
import sys

from support.client import Device, Environment
from support.clients import Violation, run_json_command, run_scenario, wait_for_membership

TIMEOUT_S = 12


async def wait_for_command(
    directory: str, position: int, sender: Device, group_id: str
) -> Violation:
    sys.path.insert(0, os.environ.get("HOSKA_BINDINGS", "target/bindings/python"))
    hoska = importlib.import_module("hoska")
    device = hoska.Device(directory)
    try:
        sender.wait_until_saved(sender.send_message(group_id, "!ping"))
        await asyncio.wait_for(device.wait_for_feed(position), TIMEOUT_S)
    except hoska.HoskaError.InvalidArgument:
        return None
    except TimeoutError:
        page = await device.list_messages(group_id, hoska.Order.ASCENDING)
        texts = [message.text for message in page.messages]
        return "entries or InvalidArgument", f"nothing in {TIMEOUT_S} s; the device has {texts}"
    finally:
        await device.shutdown()
    return None


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, bot = (cluster.create_device(name).start() for name in ("Amina", "Bot"))
    group_id = amina.create_group("Water", [bot])
    wait_for_membership(bot, group_id)
    bot.stop()
    # Two restores of one backup. Each adds a random offset to its feed sequences.
    directories = {}
    for _ in range(2):
        copy = Device(environment, "restored")
        shutil.copytree(bot.data_directory, copy.data_directory)
        copy.start().wait_until_saved(copy.send_message(group_id, "The bot is back"), 20)
        copy.stop()
        directories[run_json_command(copy, "status")["sequence"]] = str(copy.data_directory)
    position = min(directories) if is_control else max(directories)
    return asyncio.run(wait_for_command(directories[min(directories)], position, amina, group_id))


run_scenario(reproduce)
