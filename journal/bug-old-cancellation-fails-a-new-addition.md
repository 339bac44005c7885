# An addition after a restore fails by an old cancellation

No row, rank 3. Status: open, not attempted.

**Found by** an independent tester (a model) of queued grants and restores.

**How it showed.** A restored admin added two users before its first connection. Both additions failed visibly, because the original had once cancelled an addition of the first.

**Cause.** The notice `CancelledAddition`, which protects stores that are rolled back in place, names only the group and the user. It should name the queued change.

**Test.** `repro/membership/restored_addition_fails_by_an_old_cancellation` is expected to fail.
