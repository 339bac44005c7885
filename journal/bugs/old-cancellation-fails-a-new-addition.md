# An old cancellation failed an addition that was made after a restore

No row, rank 3. Status: fixed. Found by an independent tester (a model) of queued grants and restores.

**Cause.** The notice of a cancellation named only the group and the user, and failed every queued change with that user, for all its contacts.

**Fix.** A queued change has the clock's value at its call, in nanoseconds, and the notice repeats it. Only that user of that call fails. The value is only compared for
equality, so a wrong clock can at worst fail a later addition visibly.

**Cost.** Up to 10 bytes per notice.

**Tests.** `restores::cancellation_fails_only_its_own_user_and_call`, and the script `membership/restored_addition_fails_by_an_old_cancellation`.
