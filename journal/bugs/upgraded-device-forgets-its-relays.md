# An upgraded device acts as if it had never used a relay

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools. After an upgrade and before a connection, a rename was sealed for a removed member, and `remove-everywhere` missed a group.

**Cause.** The migration created `relay_contacts` empty, which means that no catch-up is to be expected.

**Fix.** Every migrated store counts as one that uses relays, because no earlier table proves the opposite.

**Cost.** An upgraded device that works by files alone queues its additions and renames until its next export or LAN sync.

**Tests.** `only_a_migrated_store_starts_as_one_that_uses_relays`; the script `operator/upgraded_device_forgets_that_it_uses_relays`.
