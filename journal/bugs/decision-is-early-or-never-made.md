# A decision is early, incomplete or never made

Rank 1. Status: fixed.

**Found by** the simulator, as `SavedStands` and `Removal`.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 3070006211 | A queued removal marked a saved message until the final cutoff. | The removal requests a round, and the same step of work took the unsynced group for an export. | The step ends there, and continues after the round. |
| 3070000330 | A saved grant was never ratified. | A relay had corrupted a copy of the key after it, and a ratification waits for such a key to open. | A key with the commitment or the ciphertext of an applied one does not count. |
| 61000362 | A user who had left got a later key. | A ratification revived its grant without following the leave that ends it. | It follows those removals and leaves. |

**Cost.** Drafts behind a queued removal wait for one more round.

**Tests.** The simulator's regressions `queued-removal-decides-before-its-round-3070006211` and `corrupted-key-defers-a-ratification-3070000330`,
and `ratification_of_a_grant_follows_the_leave_that_ends_it` in `mishaps/conflicts.rs`.
