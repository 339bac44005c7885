"""Read state, urgent marks, compositions and device names through the Python bindings."""

import hoska

from support import NetworkTestCase, create_group, wait_for_messages


class StateTest(NetworkTestCase):
    async def test_reading_an_urgent_message_does_not_dismiss_it(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        group_id = await create_group(amina, bao)
        await amina.send_messages(
            group_id,
            [hoska.NewMessage(text="evacuate", urgent=True), hoska.NewMessage(text="later")],
        )
        first, second = await wait_for_messages(bao, group_id, 2)
        await bao.mark_messages_read(group_id, [first.event_id])
        self.assertEqual((await bao.count_unread(group_id)).first_event_id, second.event_id)
        query = hoska.MessageQuery(order=hoska.Order.ASCENDING, unread=True)
        self.assertEqual((await bao.query_messages(group_id, query)).messages, [second])
        await bao.mark_read(group_id)
        [marked] = (await bao.list_urgent_messages()).messages
        self.assertEqual((marked.message.text, marked.message.is_unread), ("evacuate", False))
        await bao.dismiss_urgent_marks([first.event_id])
        self.assertEqual((await bao.list_urgent_messages()).count, 0)
        [recipient] = await amina.list_recipients(group_id, first.event_id)
        self.assertEqual(recipient.name, "Bao")

    async def test_queued_composition_returns_to_the_composer(self) -> None:
        amina = self.create_device("Amina", offline=True)
        group_id = await amina.create_group(hoska.NewGroup(name="Notes"))
        file = await amina.add_composition_file(group_id, "map.txt", "text/plain", b"north")
        fields = hoska.CompositionFields(text="caption")
        request = hoska.CompositionSend(fields=fields, file_ids=[file.file_id])
        [operation_id] = await amina.send_composition(group_id, request)
        self.assertEqual(await amina.read_operation_file(operation_id), b"north")
        composition = await amina.edit_operation(operation_id)
        self.assertEqual(composition.fields, fields)
        self.assertEqual([entry.attachment for entry in composition.files], [file.attachment])
        self.assertEqual(await amina.list_unsaved_operations(group_id), [])

    async def test_device_has_a_name_and_a_link_date(self) -> None:
        amina = self.create_device("Amina", offline=True)
        await amina.rename_device((await amina.get_identity()).device_id, "Phone")
        [device] = await amina.list_devices()
        self.assertEqual(device.name, "Phone")
        self.assertIsNotNone(device.linked_at_ms)
