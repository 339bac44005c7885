# A relay sweeps with a retention period that has been extended

Status: fixed for a relay that was down. Open for one that is cut off, and for a majority that was down.

**Found by** a reading of the code.

**How it showed.** In a test, the period went from 30 to 90 days while one of three relays was down. Its first links took a second, in which it deleted 102 events that were 30 days old.

**Cause.** A saved directory counts as confirmed, and the first sweep is due at the start.

**Fix.** After each start, sweeps wait until a majority of the relays has announced the same directory, and the holder has that version.

**Cost.** A relay that restarts without a majority frees no space until it has reached one. The fuzz target for the index now uses a directory with one relay, so that it still sweeps.

**Open.** A running relay that is cut off keeps sweeping, and a majority that was down can confirm its own outdated directory. No fix was tried.
Only the agreement of all relays before each sweep would cover both, and one dead relay would then stop retention everywhere.

**Tests.** `relay_that_was_down_during_an_extension_deletes_nothing_at_its_start`, and the expected failure `relay_that_is_partitioned_during_an_extension_deletes_nothing`.
