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
RETRY_INTERVAL_SECONDS = 1


def load_position(path: Path) -> int:
    """Returns the last feed sequence that was processed, or 0 to process the whole feed."""
    try:
        return int(path.read_text())
    except (FileNotFoundError, ValueError):  # A crash can leave the file empty.
        return 0


async def answer_entry(device: hoska.Device, entry: hoska.FeedEntry) -> bool:
    """Replies to the message of `entry` if it is the command. Returns False to request a retry."""
    # A `flagged` entry can lift the mark of a message that was skipped.
    is_new = entry.change in (hoska.Change.APPLIED, hoska.Change.FLAGGED) and not entry.is_duplicate
    if not is_new or entry.kind != hoska.EventKind.MESSAGE or entry.group_id is None:
        return True
    try:
        message = await device.get_message(entry.group_id, entry.event_id)
    except hoska.HoskaError.NotFound:  # type: ignore[attr-defined]
        return True  # The user has deleted the conversation, whose feed entries remain.
    if message.after_removal or (message.text or "").strip().lower() != COMMAND:
        return True
    answer = hoska.NewMessage(
        text=f"pong, {message.author_name}",
        parent=message.event_id,
        idempotency_key=f"answer {message.event_id}",
    )
    try:
        operation = await device.get_operation(await device.send_message(entry.group_id, answer))
        if operation.state != hoska.OperationState.FAILED:
            return operation.state != hoska.OperationState.QUEUED
        # A restored or copied store fails its queued answers. Discarding one frees its key.
        if (await device.get_group(entry.group_id)).summary.restored_count > 0:
            await device.discard_operation(operation.operation_id)
            return False
    except hoska.HoskaError.StorageFull:  # type: ignore[attr-defined]
        return False
    except hoska.HoskaError.NotPermitted:  # type: ignore[attr-defined]
        # A removal or closure is final. A pending device can send once it has joined.
        summary = (await device.get_group(entry.group_id)).summary
        return summary.membership != hoska.Membership.DEVICE_PENDING
    return True


async def run_bot(data_directory: Path) -> None:
    """Runs the device in `data_directory` and answers commands until the process ends."""
    device = hoska.Device(str(data_directory))
    print("Invite this contact:", (await device.get_identity()).contact, flush=True)
    position_file = data_directory / POSITION_FILE
    position = load_position(position_file)
    try:
        await device.read_feed(position, 1)
    except hoska.HoskaError.InvalidArgument:  # type: ignore[attr-defined]
        position = 0  # It is from another restored copy of the store.
    unanswered: list[hoska.FeedEntry] = []
    while True:
        timeout = RETRY_INTERVAL_SECONDS if unanswered else None
        with contextlib.suppress(TimeoutError):
            unanswered += await asyncio.wait_for(device.wait_for_feed(position), timeout)
        position = max(position, unanswered[-1].sequence)
        unanswered = [entry for entry in unanswered if not await answer_entry(device, entry)]
        # On a full disk the position stays behind, which only repeats entries.
        with contextlib.suppress(OSError):
            position_file.write_text(str(unanswered[0].sequence - 1 if unanswered else position))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=f'Answers each "{COMMAND}" exactly once.')
    parser.add_argument("data_directory", type=Path, help="the store that `hoska init` created")
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(run_bot(parser.parse_args().data_directory))
