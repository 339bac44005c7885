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

**Cost.** A revived device cannot send or remove until another member connects. If the group never got the
revocation, anyone with the topic can keep it pending with a forged key. Still open: a removed member who has kept an old copy of its store can admit a device from `init --recover` into a
stale branch, or give a revived one only the key of its revocation, while no honest member is connected. Refusing to seal beside any unopenable key would let anyone stop a group.

**Why the rest stays open.** The revived device has the same events whether the other members are slow, or were removed by keys that it cannot open. Sealing a removal on its view would hand a key to members who may be gone, so it is refused
with an error, and `remove-everywhere` is queued until the admission. A last admin whose members are all gone therefore stays pending, and must start a new group. An admitting key also looks the same from an honest member and from a removed one with
an old store, because the removal is behind keys that the device lacks.

**Tests.** `removed_member_with_an_old_store_cannot_admit_a_recovered_device`, which is expected to fail; `recovered_device_seals_nothing_for_…`, which passes since [removals are announced](newer-member-misses-a-stale-exclusion.md); `mishaps/revived_devices.rs`; the scripts `membership/reset_on_revoked_device_*`.
The simulator found the wait for a member that never returns with seed 53001029, which is now `regressions/revived-device-waits-for-a-destroyed-member`.

## Removals by the user's own lost device

**Found by** reading the code (a model). A phone removed Mallory and was lost. Its owner recovered and reset, so the phone's announcement no longer counted. Mallory's old store admitted the new device, and read its message.

**Fix.** A removal also writes the group's newest control key to the recovery inbox of its author's user. A recovery or reset therefore applies the removals by that user that are saved at its first sync. A revived device whose user has removed all other members now admits itself.

**Rejected.** An entry for every member takes 250 notices per removal. Believing the announcements of excluded siblings would let a thief outlast a reset.

**Cost.** One notice per removal, from which relays see that the connection belongs to the inbox's user.

**Tests.** `removal_by_a_lost_phone_binds_…` and `revived_device_returns_…` in `mishaps/revived_devices.rs`. Three tests that need a removal which the device cannot open now have another admin make it; their assertions are the same.

**Later.** An independent tester (a model) of this fix showed the leak for a removal that is saved after that sync, and for an offline reset (`membership/recovered_device_misses_its_lost_phones_removal`).
The device has erased the inbox's secret by then, or lacks the entry. [Author proofs](../author-proofs.md) have closed both: the removal blocks the device until its signer has a final cutoff.
