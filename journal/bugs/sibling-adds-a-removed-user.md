# A sibling's queued addition outlives a removal

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** An addition was queued on a laptop. The user ran `remove-everywhere` on the phone. The laptop connected and added the
removed person.

**Cause.** A queued grant fails by a removal event in its group, and the group had no member to remove.

**Fix.** `remove-everywhere`, and the removal of a queued user, send each live sibling the notice `RemovedUser`. It fails the queued grants
of that user. A group counts as synced only with the inbox, so a saved notice precedes the sealing.

**Options not taken.** Comparing the times of both calls would let a wrong clock add the removed person.

**Test.** In `mishaps/overlapping_calls.rs`: `removal_fails_the_queued_addition_of_a_sibling`.

**Cost.** One notice per sibling. An addition that the offline laptop queued after the removal fails too, visibly. A laptop that exports
before it has the notice still seals the addition (K13).
