# Two homes skipped a saved late message

A new find, rank 1. Status: fixed, with the limit below.

Found by an independent tester (a model) of the operator's tools. One home was down for eight days, and a former home returned after a lost relay's removal. Neither copied a saved
message of an expired epoch. All relays showed `0 under-replicated`, and 6 of 16 devices that were caught up never got it.

**Cause.** Below its own horizon, a home skipped whatever another had stored for over a quarter of the period, so that expired events do not circulate. Age was a proxy for "I have deleted this".
Each of the two cases had been accepted because two copies remained.

**Fix.** The peer lists those events separately, and a home skips only the ones of which it has a tombstone.

**Cost.** A scan carries the IDs of what one home has deleted and the other has not. What an earlier release deleted on only some homes is copied back once,
as an independent tester (a model) showed with `operator/upgraded_homes_copy_expired_messages_back`. Without tombstones a home cannot tell those from late messages, and keeping them loses nothing.

**Limit.** An event that expired and was uploaded again has a tombstone, so the rule of age still applies to it. Copying the peer's age with the event would end that, but lets one dishonest relay make others
delete early. Comparing with the time of the deletion fails because a store's time stops while its relay is down.

**Tests.** `home_that_was_down_for_most_of_the_period_copies_a_late_message` and `operator/two_homes_skip_a_saved_late_message`.
