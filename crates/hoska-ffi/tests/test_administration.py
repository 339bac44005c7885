"""Handovers, readmissions and resets through the Python bindings."""

import hoska

from support import HoskaError, NetworkTestCase, create_group, wait_until


async def get_user_id(device: hoska.Device) -> str:
    user_id = (await device.get_identity()).user_id
    assert user_id is not None
    return user_id


class AdministrationTest(NetworkTestCase):
    async def test_successor_renames_and_closes_the_group(self) -> None:
        amina, bao = self.create_device("Amina"), self.create_device("Bao")
        amina_id, bao_id = await get_user_id(amina), await get_user_id(bao)
        group_id = await create_group(amina, bao)
        with self.assertRaisesRegex(HoskaError.NotPermitted, "last admin"):
            await amina.set_role(group_id, amina_id, hoska.Role.MEMBER)
        await amina.leave_group(group_id, successor=bao_id)

        async def find_leaver() -> str | None:
            events = [entry.membership for entry in await bao.read_feed(0) if entry.membership]
            for event in events:
                if any(change.action == hoska.MembershipAction.LEAVE for change in event.changes):
                    return event.actor_user_id
            return None

        self.assertEqual(await wait_until(find_leaver), amina_id)
        with self.assertRaisesRegex(HoskaError.NotFound, "dropped user"):
            await bao.readmit_users(group_id, [amina_id])
        await bao.rename_group(group_id, "Depot")
        await bao.close_group(group_id)
        [group] = await bao.list_groups()
        self.assertEqual((group.name, group.is_closed), ("Depot", True))

    async def test_reset_needs_the_recovery_key(self) -> None:
        amina = self.create_device("Amina", offline=True)
        with self.assertRaisesRegex(HoskaError.InvalidArgument, "recovery_key"):
            await amina.reset_devices("not a key")

    async def test_recovery_at_the_device_limit_displaces_no_device(self) -> None:
        recovery_key = hoska.create_user(str(self.root / "phone"), self.network, "Amina")
        phone = self.open_device("phone")
        for name in map(str, range(23)):
            hoska.create_unlinked_device(str(self.root / name), self.network)
            request = (await self.open_device(name, offline=True).get_identity()).link_request
            assert request is not None
            await phone.link_device(request)

        async def is_saved() -> bool:
            return (await phone.get_status()).unsaved == 0

        await wait_until(is_saved)
        hoska.recover_user(str(self.root / "recovered"), self.network, "Amina", recovery_key)
        identity = await self.open_device("recovered", offline=True).get_identity()
        # The 24 lowest IDs are live.
        device_ids = [device.device_id for device in await phone.list_devices()]
        self.assertGreater(identity.device_id, max(device_ids))
