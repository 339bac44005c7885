"""Typed text, rosters and photos through the Python bindings."""

from pathlib import Path

import hoska

from support import HoskaError, NetworkTestCase, create_group, wait_for_messages

PHOTOS = Path(__file__).parents[2] / "hoska-device/tests/photos/fixtures"


class TextTest(NetworkTestCase):
    async def test_roster_and_pasted_text_list_people_by_name(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        contact = (await bao.get_identity()).contact
        [person] = (await amina.parse_contacts(f"Here is mine: {contact}.")).people
        self.assertEqual((person.name, person.status), ("Bao", hoska.InviteeStatus.NEW))

        group_id = await create_group(amina, bao)
        roster = f"Name,Contact\nBao,{contact}".encode()
        [person] = (await amina.parse_roster(roster, group_id)).people
        self.assertEqual((person.row, person.status), (2, hoska.InviteeStatus.UNCHANGED))

    async def test_coordinates_and_names_are_read_as_typed(self) -> None:
        self.assertEqual(hoska.parse_location("N 23,81 E 90,41").longitude, 90.41)
        self.assertRaises(HoskaError, hoska.parse_location, "23,81")
        self.assertEqual(hoska.match_names("elodie", ["Bao", "Élodie"]), [1])

    async def test_photo_keeps_its_metadata_only_on_request(self) -> None:
        amina = self.create_device("Amina")
        group_id = await amina.create_group(hoska.NewGroup(name="Water"))
        photo, caption = (PHOTOS / "photo.jpg").read_bytes(), hoska.NewMessage(text="")
        await amina.send_file(group_id, caption, "a.jpg", "image/jpeg", photo)
        await amina.send_file(group_id, caption, "a.jpg", "image/jpeg", photo, keep_metadata=True)
        contents = [
            (await amina.read_attachment(group_id, message.event_id)).content
            for message in await wait_for_messages(amina, group_id, 2)
        ]
        self.assertEqual(contents, [(PHOTOS / "stripped/photo.jpg").read_bytes(), photo])
