"""The Python bindings, end to end."""

import asyncio
import random
import re
import socket
import tomllib

import hoska

from support import (
    REPOSITORY,
    TIMEOUT_SECONDS,
    HoskaError,
    NetworkTestCase,
    create_group,
    wait_for_messages,
    wait_until,
)


async def copy_events(source: hoska.Device, target: hoska.Device) -> None:
    export = await source.start_export()
    while chunk := await export.read_chunk():
        assert (await target.import_events(chunk)).invalid == 0


class BindingsTest(NetworkTestCase):
    def test_version_is_that_of_the_workspace(self) -> None:
        manifest = tomllib.loads((REPOSITORY / "Cargo.toml").read_text())
        self.assertEqual(hoska.get_version(), manifest["workspace"]["package"]["version"])

    async def test_urgent_message_is_saved_delivered_and_answered(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        group_id = await create_group(amina, bao)
        location = hoska.Location(latitude=-19.8333, longitude=34.85)
        message = hoska.NewMessage(text="水 on the roof", urgent=True, location=location)
        operation_id = await amina.send_message(group_id, message)

        [received] = await wait_for_messages(bao, group_id, 1)
        self.assertEqual((received.text, received.location), (message.text, location))
        await bao.send_message(group_id, hoska.NewMessage(text="Coming", parent=received.event_id))
        [_, reply] = await wait_for_messages(amina, group_id, 2)
        self.assertEqual((reply.author_name, reply.parent), ("Bao", received.event_id))

        async def is_saved_and_acknowledged() -> bool:
            operation = await amina.get_operation(operation_id)
            recipients = (await amina.get_message(group_id, received.event_id)).acknowledged_by
            is_saved = operation.state == hoska.OperationState.SAVED
            return is_saved and recipients == [reply.author_user_id]

        await wait_until(is_saved_and_acknowledged)
        self.assertIsNotNone(amina.get_connectivity().edge)

    async def test_file_is_fetched_on_demand(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        group_id = await create_group(amina, bao)
        content = random.Random(1).randbytes(300_000)
        await amina.send_file(group_id, hoska.NewMessage(text=""), "map.png", "image/png", content)
        [message] = await wait_for_messages(bao, group_id, 1)

        async def read_file() -> bytes | None:
            return (await bao.read_attachment(group_id, message.event_id)).content

        self.assertEqual(await wait_until(read_file), content)

    async def test_backup_opens_with_the_same_events_and_takes_a_network_file(self) -> None:
        amina = self.create_device("Amina", offline=True)
        group_id = await amina.create_group(hoska.NewGroup(name="Water"))
        await amina.create_backup(str(self.root / "backup"), "passphrase")
        hoska.restore_backup(str(self.root / "backup"), str(self.root / "restored"), "passphrase")
        hoska.set_network(str(self.root / "restored"), self.network)

        restored = self.open_device("restored", offline=True)
        self.assertEqual(await restored.read_feed(0), await amina.read_feed(0))
        self.assertEqual(await restored.get_event_state(group_id), hoska.EventState.APPLIED)

    async def test_lines_of_another_network_are_reported(self) -> None:
        amina = self.create_device("Amina", offline=True)
        await amina.create_group(hoska.NewGroup(name="Water"))
        chunk = await (await amina.start_export()).read_chunk() or b""
        with self.assertRaisesRegex(HoskaError.InvalidArgument, "another network"):
            await amina.import_events(re.sub(rb'"network":\d+', b'"network":1', chunk))

    async def test_linking_and_removal_work_through_export_alone(self) -> None:
        amina = self.create_device("Amina", offline=True)
        bao = self.create_device("Bao", offline=True)
        hoska.create_unlinked_device(str(self.root / "laptop"), self.network)
        laptop = self.open_device("laptop", offline=True)
        group_id = await create_group(amina, bao)
        await amina.link_device((await laptop.get_identity()).link_request or "")
        await amina.send_message(group_id, hoska.NewMessage(text="before"))
        await copy_events(amina, bao)
        await amina.remove_member(group_id, (await bao.get_identity()).user_id or "")
        await amina.send_message(group_id, hoska.NewMessage(text="after"))
        await copy_events(amina, bao)
        await copy_events(amina, laptop)

        async def is_removed() -> bool:
            return not (await bao.get_group(group_id)).summary.is_member

        await wait_until(is_removed)
        for device, expected in [(laptop, ["before", "after"]), (bao, ["before"])]:
            messages = await wait_for_messages(device, group_id, len(expected))
            self.assertEqual([message.text for message in messages], expected)
        with self.assertRaises(HoskaError.NotPermitted):
            await bao.send_message(group_id, hoska.NewMessage(text="again"))

    async def test_devices_sync_on_a_lan_without_relays(self) -> None:
        for name in ["Amina", "Bao"]:
            hoska.create_user(str(self.root / name), self.network, name)
        listener = hoska.LanOptions(listen_address="127.0.0.1:0")
        amina = self.open_device("Amina", offline=True, lan=listener)
        address = await wait_until(
            lambda: asyncio.to_thread(lambda: amina.get_connectivity().lan_address)
        )
        bao = self.open_device("Bao", offline=True, lan=hoska.LanOptions(peer_addresses=[address]))
        group_id = await create_group(amina, bao)
        await amina.send_message(group_id, hoska.NewMessage(text="Nearby"))
        [message] = await wait_for_messages(bao, group_id, 1)
        self.assertEqual(message.text, "Nearby")

    async def test_low_power_mode_is_switched_at_run_time(self) -> None:
        amina = self.create_device("Amina", offline=True)
        for is_low_power in (True, False):
            await amina.set_low_power(is_low_power)
            self.assertEqual(amina.get_connectivity().is_low_power, is_low_power)

    async def test_bad_input_raises_a_typed_error(self) -> None:
        amina = self.create_device("Amina", offline=True)
        with self.assertRaisesRegex(HoskaError.InvalidArgument, "GroupId"):
            await amina.get_group("not an ID")
        with self.assertRaises(HoskaError.NotFound):
            await amina.get_group("00" * 32)
        with self.assertRaisesRegex(HoskaError.InvalidArgument, "limit"):
            await amina.read_feed(0, limit=0)
        with self.assertRaisesRegex(HoskaError.Conflict, "in use"):
            self.open_device("Amina")
        with self.assertRaisesRegex(HoskaError.InvalidArgument, "network"):
            hoska.create_user(str(self.root / "Bao"), "{}", "Bao")
        await amina.shutdown()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            lan = hoska.LanOptions(listen_address=f"127.0.0.1:{listener.getsockname()[1]}")
            with self.assertRaisesRegex(HoskaError.Conflict, "cannot listen"):
                self.open_device("Amina", offline=True, lan=lan)

    async def test_waiting_for_the_feed_ends_at_cancellation_and_at_shutdown(self) -> None:
        amina = self.create_device("Amina", offline=True)
        sequence = (await amina.get_status()).sequence
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(amina.wait_for_feed(sequence), 0.01)
        waiter = asyncio.create_task(amina.wait_for_feed(sequence))
        await amina.shutdown()
        with self.assertRaises(HoskaError.Stopped):
            await asyncio.wait_for(waiter, TIMEOUT_SECONDS)
        self.assertEqual((await self.open_device("Amina").get_identity()).name, "Amina")
