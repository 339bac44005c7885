# The target of a stale removal never gets the messages that were saved before it

Rank 2. Status: fixed.

**Found by** an independent tester (a model) of histories. The target got the removal in a file, and lacked three messages with a `missed_count` of 0.

**Cause.** A former member downloaded no epoch above its heads, and a stale removal has a low one.

**Fix.** It compares the control events of one more epoch. Each key that it can open there raises its heads. A revoked device does not, because its user has the messages elsewhere.

**A regression.** A former member then held the keys of that epoch, and its status counted them as held and carried. It now stores none that it cannot open. Expiring them would only have moved the count,
and skipping the epoch after a removal that arrives live would trust one relay's subscription.

**Cost.** A former member downloads the control events of that epoch again at each connection.

**Tests.** `member_that_imports_its_stale_removal_gets_the_messages_that_were_saved_before` and `tests/reproductions/membership/removed_member_misses_earlier_messages`; `former_member_holds_no_later_key_and_can_be_added_again` and `tests/reproductions/membership/former_member_holds_later_events`.
