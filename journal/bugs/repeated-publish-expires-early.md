# An event could expire right after it had become saved

A lead of the operator's tools, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a test, relays stored a message, signed for it again 29 days later, and deleted it on the next day. A sender does that if it loses its connection before the receipts and stays offline.

**Cause.** The age of an event counted from its first arrival.

**Fix.** A publish of a stored message or chunk restarts its age. A repair does so only for an event with a tombstone, because members repeat repairs for as long as one home is full, and nothing would expire.

**Cost.** One lookup and one index write for each repeated event. The peer frame `Publish` names repairs. The new age is only in the index, so a relay that is killed within 20 s can forget it.

**Test.** `repeated_publish_is_kept_for_the_period_unless_it_is_a_repair`.
