# Two homes skipped a saved late message

A new find, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. One home was down for eight days, and a former home returned after a lost relay's removal. Neither copied a saved
message of an expired epoch. All relays showed `0 under-replicated`, and 6 of 16 devices that were caught up never got it.

**Cause.** Below its own horizon, a home skipped whatever another had stored for over a quarter of the period, so that expired events do not circulate. Age was a proxy for "I have deleted this".
Each of the two cases had been accepted because two copies remained.

**Fix.** The peer lists those events separately, and a home skips only the ones of which it has a tombstone.

**Two consequences,** both found by an independent tester (a model) of the operator's tools:

- What an earlier release had deleted on only some homes was copied back and kept for another period. Without tombstones a home cannot tell those events from late messages, so it still copies them,
  but with the peer's age. They now expire with the last original.
- An event that had expired and was uploaded again has a tombstone, so a home that was away skipped it. A relay now marks what it stores after the tombstone, and others copy that for the whole period,
  again with its age. A fresh age would let the homes renew it in turns.

Copying every event with its age would let one dishonest relay make others delete early, so only events that the receiver may have deleted keep theirs. Comparing with the time of the deletion fails because a store's
time stops while its relay is down.

**Cost.** A scan carries the IDs and ages of what one home has deleted and the other has not, which needs `hoska-relay/5`. Storing an event takes one more index lookup.

**Tests.** `home_that_was_down_for_most_of_the_period_copies_a_late_message`, `homes_that_were_away_copy_an_expired_file_that_was_uploaded_again`,
`epoch_that_some_homes_have_deleted_before_an_upgrade_expires_with_the_last_copy`, `operator/two_homes_skip_a_saved_late_message` and `operator/upgraded_homes_copy_expired_messages_back`.
