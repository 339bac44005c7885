# The deadline checker counts a torn record as stored

Row K61, rank 2. Status: fixed. It was a bug of the checker, not of the product.

**Found by** the simulator, as an event that never arrived.

**Cause.** A power loss tore the only copy inside the wraps of a key event. Recovery rightly skipped the record, for which no receipt existed.
The checker searched the log for the event's core alone, found it, and expected a delivery.

**Fix.** The checker also verifies the record's length and checksum, which is what "a relay whose log has the event" means. It does not require
all wraps, because a relay may store a trimmed key event.

**Cost.** None.

**Test.** `regressions/only-copy-is-in-a-torn-commit-2008600213.jsonl`.
