# A newer member cannot open a stale device's exclusion

Rank 1. Status: fixed for revocations and for the status; open for a second removal.

**Found by** an independent tester (a model) of histories. A connected admin added Carol while Bob's laptop was offline. The laptop's revocation, or the second of its removals, was saved, and Carol then sealed for the target.

**Cause.** The exclusion was under a new key of the laptop, without a wrap for Carol. Only a merging key opens it, and `unsaved` was 0 before that existed.

**Fix.** A revocation that is carried without a sync also goes to the group's inbox, which every member reads before it seals. A removal or demotion counts as unsaved until its group is synced, and then so does the merging key.

In the first version an export ended that wait, which an independent tester (a model) of the fix showed (`repro/membership/export_ends_the_wait_for_a_merging_key`).

**Left.** A removal after another offline exclusion, if a courier saves it or it is uploaded just before the link fails.

| Rejected | Why |
|---|---|
| Both removals under the old key, or the second in the group's inbox | The first target could read an event from after its removal. |
| Uploading the second only after the sync | A short connection would then bind nobody, instead of everyone but Carol. |
| No sealing beside a key that cannot be opened | Anyone can forge one. |

**Cost.** One notice with the user's log per group and offline revocation. `unsaved` is 0 one comparison later after a removal.

**Tests.** The last three of `mishaps/concurrent_joiners.rs`, of which one is expected to fail; `repro/membership/joiner_misses_a_saved_offline_exclusion` and `repro/sync/offline_removals_are_saved_before_their_merging_key`.
