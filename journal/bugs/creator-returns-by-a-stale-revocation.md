# A removed creator returns by a stale revocation

Row K3, rank 2. Status: the leak is fixed. The creator can still return, and members then [seal nothing](../no-implicit-readmission.md) until she leaves or is readmitted.

**Found by** the simulator.

**Cause.** A revocation that is concurrent with the creator's step-down disowns it, which voids the later removal of the creator.

**What narrows it.** A revocation enters a group only with a key, and an offline link no longer seals one. The stored scenario therefore passes, and is a regression. An export, or an offline removal or rename, still seals that key on the stale view.

**Two histories have the same events:** a thief steps down with the creator's phone and its accomplice removes the creator, whose laptop revokes the phone offline; or the creator steps down, is removed, and revokes on its old view.
Each of the [five rules that were tried](../open-exclusions.md) gives the group to the thief in the first or to the removed creator in the second, and either one reads on. Only the recovery key tells them apart, so a leave with it is final.

**The creator repeats the removal.** Its first sync does divide the histories, as for every other event of a revoked device: a step-down that was saved by then is ratified. If the step-down and the removal stand, the creator's device leaves.
No stored event is judged differently. Every ratification must accept the step-down, or an admin could add one for a step-down that a thief has backdated.

**What remained.** Members sealed for the creator between the upload of its revocation and that leave: for seconds, or for good if a courier uploads. Letting members wait meanwhile was rejected,
because nobody can remove a creator who never returns, and the group would be blocked for good. A disowned leave without a removal is not repeated: that is the documented undo.

**A regression.** An independent tester (a model) of this fix let a thief add an accomplice, step down and have the creator removed, all after a courier had saved the revocation. The owner's device then left
(`membership/revoked_device_makes_the_creator_leave`). It now leaves only if it knew the remover as an admin when it revoked, and [the removal was saved first](admin-with-a-stolen-device-removes-the-creator.md). The simulator's scenario has the same events as that theft, so
`creator-returns-by-an-exported-revocation` was an expected failure.

**The fix** takes that cost after all: a blocked group has a visible exit, and a leak has none. `membership_faults/returning_creators.rs` has its histories.

**Tests.** `removed_creator_does_not_stay_by_an_exported_revocation` and `creator_stays_although_its_revoked_device_backdates_a_handover` in `mishaps/conflicts.rs`.
