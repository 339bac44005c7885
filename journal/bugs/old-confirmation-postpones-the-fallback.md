# A confirmation from before a partition postpones the fallback

Row: new, rank 2. Status: fixed.

**Found by** `partitions_violate_no_promise_and_each_side_saves`, which failed in about 1 of 20 runs.

**How it showed.** One draft on the small side of the second partition was sealed after 9 to 12 s. The others took 4 s.

**Cause.** Listeners from the first partition had confirmed the topic. When the reachable paths were compared, those old rounds still counted as a confirmation, so no
fallback started. The draft then discarded them. Every reachable path had a recent round, so nothing started the fallback until the next repetition.

**Fix.** A waiting draft starts the fallback if its topic has a recent round and no confirmation.

**Test.** `confirmation_from_before_a_partition_does_not_postpone_the_fallback`.
