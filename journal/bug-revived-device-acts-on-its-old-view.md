# A device that a reset revives acts on the view before its revocation

Row N49, rank 1. Status: partly fixed.

**Found by** an independent tester (a model) of membership. After `devices reset` on a revoked laptop, a removed member read its messages, and its cutoff marked saved messages and dropped a saved addition.

**Cause.** A revoked device cannot open the key that revokes it or any later one, so its view still has it as live. The reset discards the revocation from its own log, and nothing else remembered it.

**Fix.** The table `excluding_logs` keeps each own log that may have excluded the device, whether it arrives before or after the reset. In a group
whose applied events lack that exclusion, the device is `device_pending` until the group has the new generation, and then for as long as it holds a key that it
cannot open (`engine/inbound/revival.rs`). Its drafts wait, and it decides nothing.

**Other options and wrong guesses.** The first version (838c13c) had three faults that testers found within half an hour. It failed the drafts of the pending device, because a pending device had
never had any. It kept the only member of a group pending for good; I had left out that exception on purpose, and underrated that the user then cannot even leave. And it ended the wait at any
other device's key with the new generation, which a removed member can author on a stale copy.

**Cost.** A revived device cannot send or remove until another member connects. If a thief has removed all other members, it stays pending. If the group never got the
revocation, anyone with the topic can keep it pending with a forged key. Still open: a removed member who has kept an old copy of its store can admit a device from `init --recover` into a
stale branch, or give a revived one only the key of its revocation, while no honest member is connected. Refusing to seal beside any unopenable key would let anyone stop a group.

**Why the rest stays open.** The revived device has the same events whether the other members are slow, or were removed by keys that it cannot open. Sealing a removal on its view would hand a key to members who may be gone, so it is refused
with an error, and `remove-everywhere` is queued until the admission. A last admin whose members are all gone therefore stays pending, and must start a new group. An admitting key also looks the same from an honest member and from a removed one with
an old store, because the removal is behind keys that the device lacks.

**Tests.** `removed_member_with_an_old_store_cannot_admit_a_recovered_device`, which is expected to fail; `recovered_device_seals_nothing_for_…`, which passes since [removals are announced](bug-newer-member-misses-a-stale-exclusion.md); `mishaps/revived_devices.rs`; `revived_device_returns_…` in `mishaps/open_grant_bugs.rs`, which is expected to fail; the scripts `membership/reset_on_revoked_device_*`.
The simulator found the wait for a member that never returns with seed 53001029, which is `open-violations/revived-device-waits-for-a-destroyed-member`.
