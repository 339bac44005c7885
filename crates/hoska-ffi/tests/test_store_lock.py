"""A store that is locked with a key of the application."""

import os

import hoska

from support import HoskaError, NetworkTestCase


class StoreLockTest(NetworkTestCase):
    async def test_store_opens_only_with_its_key(self) -> None:
        directory = self.root / "Amina"
        key, other_key, short_key = (hoska.StoreSecret.KEY(os.urandom(it)) for it in (32, 32, 16))
        hoska.create_user(str(directory), self.network, "Amina Okafor", key)
        self.assertFalse(any(b"Okafor" in file.read_bytes() for file in directory.iterdir()))
        with self.assertRaises(HoskaError.NotPermitted):
            hoska.Device(str(directory))
        for secret in (other_key, short_key):
            with self.assertRaises(HoskaError.InvalidArgument):
                hoska.Device(str(directory), secret=secret)

        device = hoska.Device(str(directory), secret=key)
        self.assertTrue(await device.is_store_locked())
        await device.set_store_secret(key, None)
        await device.shutdown()
        # An application that passes a key must not take these files for protected.
        with self.assertRaises(HoskaError.InvalidArgument):
            hoska.Device(str(directory), secret=key)
        self.assertEqual(await self.open_device("Amina").list_offboardings(), [])
