# A removed user stays dropped if a successor ratifies its removal

Rank 2. Status: fixed.

**Found by** an independent tester (a model) of histories. The user waited for a readmission, and was in nobody's `dropped_users`.

**Cause.** Only admins tracked dropped users, and a successor takes the role and ratifies in one step. The user would not have believed its report either, because it cannot open the succession.

**Fix.** A successor tracks and reports like an admin, and is believed like one. It could remove the user anyway.

**Tests.** `user_is_told_that_a_successor_has_ratified_its_removal` and `tests/reproductions/membership/removed_successor_stays_dropped`.
