"""Search, corrections, the log and announcements through the Python bindings."""

import hoska

from support import HoskaError, NetworkTestCase, create_group, wait_for_messages, wait_until


class ConversationTest(NetworkTestCase):
    async def test_edit_is_found_and_logged_until_it_is_retracted(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        group_id = await create_group(amina, bao)
        await amina.send_message(group_id, hoska.NewMessage(text="14 School Road"))
        [message] = await wait_for_messages(bao, group_id, 1)
        with self.assertRaises(HoskaError.NotPermitted):
            await bao.edit_message(group_id, message.event_id, "x")
        await amina.edit_message(group_id, message.event_id, "41 School Road")

        async def search() -> list[hoska.SearchHit]:
            return (await bao.search_messages(hoska.SearchQuery(text="41 school"))).messages

        async def is_retracted() -> bool:
            return not await search()

        [hit] = await wait_until(search)
        self.assertEqual(hit.message.event_id, message.event_id)
        self.assertEqual((await bao.list_changes(group_id))[1].users[0].name, "Bao")
        export = await bao.start_log_export(group_id, hoska.LogFormat.CSV)
        self.assertIn("41 School Road", await export.read_chunk() or "")
        self.assertIsNone(await export.read_chunk())
        await amina.retract_message(group_id, message.event_id)
        await wait_until(is_retracted)

    async def test_announcement_has_receipts_and_can_be_forwarded(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        first, second = await create_group(amina, bao), await create_group(amina, bao)
        request = hoska.NewAnnouncement(text="Evacuate", group_ids=[first, second])
        announcement_id = await amina.send_announcement(request)

        async def is_delivered() -> bool:
            [recipient] = (await amina.get_announcement(announcement_id)).recipients
            return recipient.is_acknowledged

        await wait_until(is_delivered)
        self.assertEqual((await amina.list_announcements())[0].group_count, 2)
        [message] = await wait_for_messages(bao, first, 1)
        await wait_for_messages(bao, second, 1)
        summary = await bao.set_preferences(first, hoska.PreferenceChange(is_muted=True))
        self.assertEqual((summary.is_muted, summary.urgent_count), (True, 1))
        await bao.forward_message(first, message.event_id, hoska.Forward(group_id=second))
        copy = (await wait_for_messages(amina, second, 2))[1]
        self.assertEqual(copy.text, "Forwarded from Amina:\nEvacuate")
