"""The programs in examples/."""

import asyncio
import runpy
import subprocess
import sys
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, patch

import hoska

from support import (
    BUILD_DIRECTORY,
    REPOSITORY,
    TIMEOUT_SECONDS,
    NetworkTestCase,
    create_group,
    wait_for_messages,
    wait_until,
)

BATCH_LENGTH = 20


class ExamplesTest(NetworkTestCase):
    def start_bot(self) -> subprocess.Popen[bytes]:
        command = [sys.executable, str(REPOSITORY / "examples/bot.py"), str(self.root / "Bot")]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    async def test_bot_answers_each_command_once_across_crashes(self) -> None:
        amina, bot = self.create_device("Amina"), self.create_device("Bot", offline=True)
        group_id = await create_group(amina, bot)
        await bot.shutdown()

        message_count = 0
        for loses_position in [False, False, True, False]:
            # These commands are sent while the bot is down.
            await amina.send_messages(group_id, [hoska.NewMessage(text="!ping")] * BATCH_LENGTH)
            if loses_position:
                (self.root / "Bot/bot-position").write_text("")
            process = self.start_bot()
            message_count += 2 * BATCH_LENGTH
            await wait_for_messages(amina, group_id, message_count)
            process.kill()
            process.wait()

        # The bot's own store would have any repeated answer that it did not get to upload.
        bot = self.open_device("Bot", offline=True)
        await bot.start_export()
        messages = await wait_for_messages(bot, group_id, message_count)
        commands = [message.event_id for message in messages if message.text == "!ping"]
        parents = [message.parent for message in messages if message.text == "pong, Amina"]
        self.assertCountEqual(parents, commands)

    async def test_bot_skips_a_deleted_conversation(self) -> None:
        amina, bot = self.create_device("Amina"), self.create_device("Bot")
        old_id = await create_group(amina, bot)
        await amina.send_message(old_id, hoska.NewMessage(text="Hello"))
        await wait_for_messages(bot, old_id, 1)
        await bot.leave_group(old_id)

        async def has_left() -> bool:
            return not (await bot.get_group(old_id)).summary.is_member

        await wait_until(has_left)
        deletion: Any = hoska.Deletion.CONVERSATION(old_id)
        await bot.delete_content(deletion)
        group_id = await create_group(amina, bot)
        await bot.shutdown()
        await amina.send_message(group_id, hoska.NewMessage(text="!ping"))
        self.start_bot()
        await wait_for_messages(amina, group_id, 2)

    async def test_bot_answers_a_command_whose_mark_is_lifted(self) -> None:
        command = SimpleNamespace(event_id="1", text="!ping", author_name="A", after_removal=False)
        device = AsyncMock(get_message=AsyncMock(return_value=command))
        entry = SimpleNamespace(
            change=hoska.Change.FLAGGED,
            kind=hoska.EventKind.MESSAGE,
            is_duplicate=False,
            group_id="2",
            event_id="1",
        )
        await runpy.run_path(str(REPOSITORY / "examples/bot.py"))["answer_entry"](device, entry)
        self.assertEqual(device.send_message.call_args.args[1].idempotency_key, "answer 1")

    async def test_bot_repeats_an_answer_that_was_refused_for_now(self) -> None:
        command = SimpleNamespace(event_id="1", text="!ping", author_name="A", after_removal=False)
        entry = SimpleNamespace(
            change=hoska.Change.APPLIED,
            kind=hoska.EventKind.MESSAGE,
            is_duplicate=False,
            group_id="2",
            event_id="1",
            sequence=7,
        )
        errors: Any = hoska.HoskaError
        batches = [[entry]]

        async def wait_for_feed(_position: int) -> object:
            return batches.pop() if batches else await asyncio.Future()

        summary = SimpleNamespace(membership=hoska.Membership.DEVICE_PENDING)
        device = AsyncMock(wait_for_feed=wait_for_feed)
        device.get_message.return_value = command
        device.get_group.return_value = SimpleNamespace(summary=summary)
        device.send_message.side_effect = [errors.StorageFull(""), errors.NotPermitted(""), None]
        run_bot = runpy.run_path(str(REPOSITORY / "examples/bot.py"))["run_bot"]
        position_file = self.root / "bot-position"

        async def has_advanced() -> bool:
            return position_file.exists() and position_file.read_text() == "7"

        with patch("hoska.Device", return_value=device), patch("builtins.print"):
            task = asyncio.create_task(run_bot(self.root))
            await wait_until(has_advanced)
            task.cancel()
        self.assertEqual(device.send_message.call_count, 3)

    def test_invalid_name_and_peer_address_are_refused(self) -> None:
        errors: Any = hoska.HoskaError
        with self.assertRaisesRegex(errors.InvalidArgument, "blank"):
            hoska.create_user(str(self.root / "blank"), self.network_file.read_text(), " ")
        directory = str(self.root / "user")
        hoska.create_user(directory, "\ufeff" + self.network_file.read_text(), "Amina")
        lan = hoska.LanOptions(listen_address=None, peer_addresses=["no port"], discover=False)
        with self.assertRaisesRegex(errors.InvalidArgument, "peer_addresses"):
            hoska.Device(directory, lan=lan)

    def test_rust_example_delivers_its_message(self) -> None:
        command = [BUILD_DIRECTORY / "examples/embed", self.network_file]
        output = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)
        self.assertEqual(output, 'Bao received "The truck arrives at noon."\n')
