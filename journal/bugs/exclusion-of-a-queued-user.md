# A removal or demotion of a queued user leaves the concurrent grant of another admin

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Offline Amina queued the addition of Dana, and Bao added Dana too. Amina removed Dana and sent a message. Dana stayed a
member and read it. By reading, a demotion left a concurrent promotion, and a queued addition deleted a pending `remove-everywhere` even if
it was then cancelled.

**Cause.** f0017b5 sealed the grant and the exclusion, which ends concurrent grants. With the queue, the call only changed a local row.

**Fix.** Such an exclusion is repeated after the next sync, before any draft is sealed, as `remove-everywhere` is. Only a sealed grant
cancels that. A grant that was queued later follows the repeated removal, so its user does not read the drafts in between.

**Options not taken.** Sealing the grant in order to remove its user would wrap a key for that user, on a stale view.

**Test.** In `mishaps/overlapping_calls.rs`: `removal_of_a_queued_user_ends_the_grant_of_another_admin`,
`demotion_of_a_queued_admin_ends_the_promotion_of_another_admin` and `queued_addition_does_not_cancel_an_earlier_removal_from_all_groups`.
`tests/reproductions/clients/removal_of_a_queued_user_leaves_it_a_member`.

**Cost.** One comparison with relays before the next draft. The repetition also ends a grant that another admin made after the call and
before the sync, as a sealed exclusion would. The admin cannot demote itself until that sync. A restore discards a pending demotion.
