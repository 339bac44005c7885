# A former edge returns without a round, and drafts stay queued

Rank 1. Status: fixed. **Found by** the simulator, seed 400002487.

**Effect.** A connected device kept its drafts queued as `unsynced`, with every relay healthy. The state was permanent: 120 further seconds did not end it.

**Cause.** A rebalance moved the edge to a relay that failed during the overlap, so the former edge was promoted again. It had never been an auditor, and so
`has_overlapped_edge` was false and `follow_roles` reset the confirmations of all topics. Only a round restores those, and only a new connection or a new subscription
mode started one. The former edge was still in the mode `Deliver`. Leases kept the sync times current, so the drafts started no round either.

**Fix.** An edge whose promotion resets the confirmations compares every topic, whether or not its mode changes.

**Test.** `regressions/former-edge-returns-without-a-round.jsonl`, whose first seed fails without the fix. Of 300 seeds, 7 failed at 0b30a5ae, 8 at fc2546ce and none with the fix.
