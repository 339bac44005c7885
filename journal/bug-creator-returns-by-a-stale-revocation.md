# A removed creator returns by a stale revocation

Row K3, rank 2. Status: narrowed; open for exports and modified clients.

**Found by** the simulator.

**Cause.** A revocation that is concurrent with the creator's step-down disowns it, which voids the later removal of the creator.

**What narrows it.** A revocation enters a group only with a key, and an offline link no longer seals one. The stored scenario therefore passes, and is a regression. An export, or an offline removal or rename, still seals that key on the stale view.

**Two histories have the same events:** a thief steps down with the creator's phone and its accomplice removes the creator, whose laptop revokes the phone offline; or the creator steps down, is removed, and revokes on its old view.
Each of the [five rules that were tried](open-exclusions.md) gives the group to the thief in the first or to the removed creator in the second, and either one reads on. Only the recovery key tells them apart, so a leave with it is final.

**Test.** Expected to fail: `open-violations/creator-returns-by-an-exported-revocation`, with all four seeds.
