"""A bot that answers each "!ping" exactly once, whenever and however it is stopped.

    crates/hoska-ffi/generate-bindings
    hoska init --data-dir bot --network network.json --name Bot
    PYTHONPATH=target/bindings/python python3 examples/bot.py bot

It reads the feed rather than a group's pages, because only the feed has late arrivals. It stores
its position after it has answered, so a crash repeats some entries. The idempotency key of an
answer makes the repetition harmless.
"""

import argparse
import asyncio
import contextlib
from pathlib import Path

import hoska

COMMAND = "!ping"
POSITION_FILE = "bot-position"


def load_position(path: Path) -> int:
    """Returns the last feed sequence that was processed, or 0 to process the whole feed."""
    try:
        return int(path.read_text())
    except (FileNotFoundError, ValueError):  # A crash can leave the file empty.
        return 0


async def answer_entry(device: hoska.Device, entry: hoska.FeedEntry) -> None:
    """Replies to the message of `entry` if it is the command."""
    # A `flagged` entry can lift the mark of a message that was skipped.
    is_new = entry.change in (hoska.Change.APPLIED, hoska.Change.FLAGGED) and not entry.is_duplicate
    if not is_new or entry.kind != hoska.EventKind.MESSAGE or entry.group_id is None:
        return
    try:
        message = await device.get_message(entry.group_id, entry.event_id)
    except hoska.HoskaError.NotFound:  # type: ignore[attr-defined]
        return  # The user has deleted the conversation, whose feed entries remain.
    if message.after_removal or (message.text or "").strip().lower() != COMMAND:
        return
    answer = hoska.NewMessage(
        text=f"pong, {message.author_name}",
        parent=message.event_id,
        idempotency_key=f"answer {message.event_id}",
    )
    # The bot may have been removed from the group since the command arrived.
    with contextlib.suppress(hoska.HoskaError.NotPermitted):  # type: ignore[attr-defined]
        await device.send_message(entry.group_id, answer)


async def run_bot(data_directory: Path) -> None:
    """Runs the device in `data_directory` and answers commands until the process ends."""
    device = hoska.Device(str(data_directory))
    print("Invite this contact:", (await device.get_identity()).contact, flush=True)
    position_file = data_directory / POSITION_FILE
    position = load_position(position_file)
    while True:
        entries = await device.wait_for_feed(position)
        for entry in entries:
            await answer_entry(device, entry)
        position = entries[-1].sequence
        position_file.write_text(str(position))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=f'Answers each "{COMMAND}" exactly once.')
    parser.add_argument("data_directory", type=Path, help="the store that `hoska init` created")
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(run_bot(parser.parse_args().data_directory))
