# A decision over 1 MiB stops all later cutoffs

Row N117, rank 2. Status: fixed.

**Found by** an independent tester (a model) of scale. After 130 offline removals no later message was marked, and no call failed.

**Cause.** One event had all decisions, each cutoff repeated 8 KiB of unread keys, and the refusal ended the review.

**Fix.** An event takes cutoffs up to 64 KiB, and the device repeats until nothing is due. Ratifications stay together, because their plans interact. A cutoff lists 32 unread keys and bounds the rest.

**Cost.** More events for a large decision; 1 KiB instead of 8 KiB per cutoff.

**Tests.** `cutoffs_that_exceed_one_event_are_all_authored`.
