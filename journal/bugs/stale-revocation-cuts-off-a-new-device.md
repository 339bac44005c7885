# A stale revocation also excludes the device that its target has linked

Row K28, rank 2. Status: open; no safe fix exists.

**Found by** the check of [mishaps](../membership-mishaps.md).

**Two histories give every device the same events:** the owner linked the new phone from the old one, and then revoked the old one from a tablet that had not synced; or a thief linked it from the stolen phone before that revocation
arrived. Keeping the link would hand the thief a live device after every revocation.

**Outcome.** The device is excluded, which leaks nothing. It is told, its saved messages stand, and the user links it again as a new device or keeps it in a reset. A connected tablet catches up before it revokes, and then lists and keeps the new phone.

**Test.** Expected to fail: `stale_revocation_spares_the_device_that_the_owner_has_linked` in `mishaps/open_grant_bugs.rs`.
