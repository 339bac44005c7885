# A restore repeated a leave that had failed

Rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A queued leave failed on the original, whose user stayed. The restored backup left at its first sync.

**Cause.** A restore failed a leave only behind other queued requests, because a leave cannot be cancelled. It can fail, though.

**Fix.** A restore fails every queued change visibly. The cost is that the user repeats a leave that is still intended.

A tester (a model) of the fix found that a user who stays could not discard the failed leave, or its alert. It is now discarded like a failed addition.

**Test.** `tests/reproductions/operator/restore_repeats_a_failed_leave` and `restored_leave_cannot_be_discarded`.
