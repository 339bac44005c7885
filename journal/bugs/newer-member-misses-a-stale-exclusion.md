# A newer member cannot open a stale device's exclusion

Rank 1. Status: fixed by [author proofs](../author-proofs.md), which replace the announcements below. If no holder of the key returns, an admin can dismiss it.

**Found by** an independent tester (a model) of histories. A connected admin added Carol while Bob's laptop was offline. The laptop's revocation, or the second of its removals, was saved, and Carol then sealed for the target.

**Cause.** The exclusion was under a new key of the laptop, without a wrap for Carol. Only a merging key opens it, and `unsaved` was 0 before that existed.

**Fix.** A revocation that is carried without a sync also goes to the group's inbox, which every member reads before it seals. A removal or demotion counts as unsaved until its group is synced, and then so does the merging key.

In the first version an export ended that wait, which an independent tester (a model) of the fix showed (`tests/reproductions/membership/export_ends_the_wait_for_a_merging_key`).

**That left** a removal after another offline exclusion, if a courier saves it or it is uploaded just before the link fails.

| Rejected | Why |
|---|---|
| Both removals under the old key, or the second in the group's inbox | The first target could read an event from after its removal. |
| Uploading the second only after the sync | A short connection would then bind nobody, instead of everyone but Carol. |
| No sealing beside a key that cannot be opened | Anyone can forge one. |

**Cost.** One notice with the user's log per group and offline revocation. `unsaved` is 0 one comparison later after a removal.

**Tests.** The last two of `mishaps/concurrent_joiners.rs`; `tests/reproductions/membership/joiner_misses_a_saved_offline_exclusion` and `tests/reproductions/sync/offline_removals_are_saved_before_their_merging_key`.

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

**Cost.** Such a device waits until an earlier member connects or exports, and so do two joiners who could reach each other. If no holder of the key returns, only removing the signer or a successor group ends the wait. Each removal, leave, promotion and carried revocation has one more notice, which
every member downloads. Former members see which device has made it. A member can block the others with a false one until it is removed, as with the notices of K36. Earlier releases announce nothing.

**Tests.** `mishaps/announcements.rs`. It replaces `joiners_of_a_stale_grant_exchange_messages_…`, which required a message that the removed user could read.
The simulator counts an announced key as a dependency of a draft, so the draft's ten seconds start when a holder of that key is reachable.

## The holders have left

**Found by** an independent tester (a model) of the announcements: after a handover and an exported leave, all remaining members waited for good (`membership/exported_leave_blocks_the_remaining_members`).
The simulator showed it in 5 of 2,500 seeds with mishaps. One needs only two admins who leave at once.

**Cause.** Only live members answer a broadcast, and a leaver shares its keys once, at its next sync. A branch that arrived after that had no holder who would open it.

**Fix.** A blocked device with a queued send asks by notice, which waits in the recipient's inbox (`engine/outbound/key_requests.rs`). A former member then syncs once more and shares the control key.
It cannot open a later removal of the requester, so it shares no secret. No event under or before a key that it has applied follows such a removal.

| Rejected | Why |
|---|---|
| No wait for a leave | The leaver would read what is sealed after its leave was saved. |
| The control key in the announcement | Whoever was removed before the leave could open it. |
| Former members stay subscribed and answer broadcasts | They would download the group's control events for good, and both devices would have to be connected at once. |
| Letting a junior admin remove the announcer | It changes which events are valid, and the unopened key may remove others too. |

**Cost.** A blocked sender writes about 24 notices, once per announcement. A former member that is asked downloads the later control events, and holds those that it cannot open until they expire.

**What remains.** If no holder returns, the key may remove any member, and each of those histories gives the device the same bytes. It waits, and the reason of each queued send names a successor group as the response.

**Tests.** `former_member_…` and `file_of_a_former_member_ends_the_wait` in `mishaps/announcements.rs`; the scenarios `announced-key-has-no-holder-3062000393` and `joiner-waits-after-both-admins-leave-3072002461`.

The first version answered only devices in the holder's view. In seed 3083000140 a dropped user had linked the requester later, so the request now has the entries that link its sender.
An independent tester (a model) of the fix showed the same for a user who joined after the holder had left (`membership/later_joiner_gets_no_key_from_a_former_member`). A member who is asked for a key that it lacks now asks in turn.
If every member whom the holder knows has left too, the wait remains (`--leave`): the holder cannot tell that user from a stranger.

## The announcer is revoked afterwards

**Found by** reading the code (a model). A phone removed a member and was then revoked. The joiner took the revocation from its announcement, ignored the phone's own announcement, and sealed for the removed member.

**Fix.** An announced revocation by a live device now makes that user's other announcements count, as a promotion does. The wait ends with the key of the revocation, so a thief cannot prolong it.

**Rejected.** Believing a revoked device without that limit: a thief could block the group for good with one forged key, even after a reset. So the leak remains while the joiner has the revocation and no unopened key carries it.

**Tests.** `removal_by_a_device_that_is_revoked_afterwards_binds_the_joiner`. Expected to fail: the two tests that name K7 in `mishaps/announcements.rs`.
