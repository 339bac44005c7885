# Expired control events displace each other when they are fetched again

No row, rank 2. Status: narrowed.

**Found by** the simulator. With [confirmations](joiner-is-never-invited.md), `known-failures/seed-2000040970` was 12.1 s late: a joiner with room for 7 held events fetched 20 expired control events again and again, and applied one or two per pass.

**Cause.** They were listed with the nearest first, and a fetch of several pages starts at its end. So each event arrived before those that it needs, and was displaced again.

**Fix.** The nearest are fetched first, and once the create event is applied, in causal order. My first guess was the edge, which omitted them; repeating the batch at the second relay made it 14.1 s.

**Test.** `scenarios_that_are_known_to_be_late_keep_every_other_promise`, which bounds that scenario's lateness.
