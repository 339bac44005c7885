"""Enrollment through a link."""

import hoska

from support import HoskaError, NetworkTestCase, wait_for_messages, wait_until


class EnrollmentTest(NetworkTestCase):
    async def test_approved_applicant_reads_the_group(self) -> None:
        amina = self.create_device("Amina")
        group_id = await amina.create_group(hoska.NewGroup(name="Water", contacts=[]))
        settings = hoska.NewEnrollmentLink(kind=hoska.LinkKind.PERSON, group_ids=[group_id])
        link = await amina.create_enrollment_link(settings)
        self.assertEqual(hoska.preview_enrollment_link(link.link).issuer_name, "Amina")
        with self.assertRaises(HoskaError.InvalidArgument):
            hoska.create_from_link(str(self.root / "Bao"), link.link[:-9], "Bao")

        self.assertIsNotNone(hoska.create_from_link(str(self.root / "Bao"), link.link, "Bao"))
        bao = self.open_device("Bao")
        [request] = await wait_until(lambda: amina.list_enrollment_requests(link.link_id))
        await amina.approve_enrollments(link.link_id, [request.device_id])
        await wait_until(bao.list_groups)
        await amina.send_message(group_id, hoska.NewMessage(text="Welcome"))
        self.assertEqual((await wait_for_messages(bao, group_id, 1))[0].text, "Welcome")
        own_request = (await bao.get_enrollment_status()).own_request
        assert own_request is not None
        self.assertEqual(own_request.state, hoska.RequestState.APPROVED)
