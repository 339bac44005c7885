# The target of a stale removal never gets the messages that were saved before it

Rank 2. Status: fixed.

**Found by** an independent tester (a model) of histories. The target got the removal in a file, and lacked three messages with a `missed_count` of 0.

**Cause.** A former member downloaded no epoch above its heads, and a stale removal has a low one.

**Fix.** It compares the control events of one more epoch. Each key that it can open there raises its heads. A revoked device does not, because its user has the messages elsewhere.

**Cost.** A former member holds the control events of one epoch that it cannot open, and its status counts them as held and carried. `repro/membership/former_member_holds_later_events` is an expected failure.
The fix stays, because the missing messages were worse.

**Tests.** `member_that_imports_its_stale_removal_gets_the_messages_that_were_saved_before` and `repro/membership/removed_member_misses_earlier_messages`.
