# A suspension of under 4 s goes unnoticed

Row: new, rank 3. Status: not reached.

**Found by** an independent tester (a model) who swept outages and suspensions. A removed member read the next message,
within the ten seconds that a connected device has.

**Cause.** `MAX_READING_INTERVAL` is 4 s.

**Test.** `repro/sync/short_suspension_seals_for_removed_member`.
