# A newer member cannot open a stale device's exclusion

Rank 1. Status: the leak is fixed; the wait that replaces it can be permanent.

**Found by** an independent tester (a model) of histories. A connected admin added Carol while Bob's laptop was offline. The laptop's revocation, or the second of its removals, was saved, and Carol then sealed for the target.

**Cause.** The exclusion was under a new key of the laptop, without a wrap for Carol. Only a merging key opens it, and `unsaved` was 0 before that existed.

**Fix.** A revocation that is carried without a sync also goes to the group's inbox, which every member reads before it seals. A removal or demotion counts as unsaved until its group is synced, and then so does the merging key.

In the first version an export ended that wait, which an independent tester (a model) of the fix showed (`repro/membership/export_ends_the_wait_for_a_merging_key`).

**That left** a removal after another offline exclusion, if a courier saves it or it is uploaded just before the link fails.

| Rejected | Why |
|---|---|
| Both removals under the old key, or the second in the group's inbox | The first target could read an event from after its removal. |
| Uploading the second only after the sync | A short connection would then bind nobody, instead of everyone but Carol. |
| No sealing beside a key that cannot be opened | Anyone can forge one. |

**Cost.** One notice with the user's log per group and offline revocation. `unsaved` is 0 one comparison later after a removal.

**Tests.** The last two of `mishaps/concurrent_joiners.rs`; `repro/membership/joiner_misses_a_saved_offline_exclusion` and `repro/sync/offline_removals_are_saved_before_their_merging_key`.

## Announcements

The remover knows nothing of Carol, so whatever it seals for her, its first target can read too. She can therefore learn that there is a removal, but not whose.
The author of a removal or leave now signs the ID of its key in the group's inbox. A device that has that key event and cannot open it seals nothing, if the signer is live in its view.
Unlike the key's header, nobody else can forge that. It needs the key event too, or an author that is lost between two uploads would block every member.

The signer can be unknown to the recipient. A new device proves its link in the announcement. A new admin cannot, so a promotion is announced too, and makes any signer count.
An announced revocation has its log, which is public anyway, and blocks nothing.

| Rejected | Why |
|---|---|
| Naming the target, and omitting its wraps | Holders recompute a key's wraps from its view, and the target would be entitled to that key after a readmission. |
| Blocking for a promotion alone | It excludes nobody. |

**Cost.** Such a device waits until an earlier member connects or exports, and so do two joiners who could reach each other. If no holder of the key returns, only removing the signer or a successor group ends the wait (`open-violations/announced-key-has-no-holder-3062000393`). Each removal, leave, promotion and carried revocation has one more notice, which
every member downloads. Former members see which device has made it. A member can block the others with a false one until it is removed, as with the notices of K36. Earlier releases announce nothing.

**Tests.** `mishaps/announcements.rs`. It replaces `joiners_of_a_stale_grant_exchange_messages_…`, which required a message that the removed user could read.
The simulator counts an announced key as a dependency of a draft, so the draft's ten seconds start when a holder of that key is reachable.

An independent tester (a model) of this fix showed the permanent wait for a whole group, after a handover and an exported leave (`membership/exported_leave_blocks_the_remaining_members`, an expected failure).
The fix stays, because those members would otherwise seal for the leaver. Letting former members answer a key request with the control key was not tried.
In 5 of 2,500 seeds with mishaps, a send or grant now stays queued. The two that were shrunk have this cause, and one needs only two admins who leave at once (`joiner-waits-after-both-admins-leave-3072002461`).
