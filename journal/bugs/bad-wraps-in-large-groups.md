# Bad wraps make saved messages unreadable in a group of over 64 devices

Row K31, rank 1. Status: fixed.

**Found by** the earlier review of wraps (bad-wraps.md).

**Cause.** Senders recomputed the wraps only in small groups.

**Fix.** They always do.

**Cost.** 25 to 35 ms per key and sender at 690 devices, as measured in bad-wraps.md.

**Tests.** `senders_avoid_a_key_with_bad_wraps_in_a_large_group`.
