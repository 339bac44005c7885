# The documented undo of a creator's leave does not work

Row N66, rank 3. Status: open, tried without success.

**Found by** an independent tester (a model) of membership. A connected laptop revoked the phone that had left, and the creator stayed `removed`.

**Cause.** Only a revocation that is concurrent with the leave disowns it, and a connected device applies the leave first.

**Why it stays open.** The undo conflicts with the promise that a saved removal binds. Two histories have the same events: a thief leaves with the creator's phone and the owner revokes it; or the creator leaves, the members write on
without it, and it revokes its own phone to return. An undo that always works is therefore [K3](creator-returns-by-a-stale-revocation.md) at will. Of the two failures, this one leaks nothing, and an admin can add the creator again.

**A prototype** let any known revocation of the device disown its leave. `creator_who_has_left_does_not_return_by_replacing_its_phone` then failed, in which the creator makes the same two calls
without any wish to return.

**Test.** Expected to fail: the script `membership/creator_cannot_undo_leave`. It was once deleted together with the sentence that it checks, which left the promise unchecked.
