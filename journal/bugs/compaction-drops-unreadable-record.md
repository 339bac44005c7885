# A failed read during compaction dropped a saved event

Row K79, rank 1. Status: fixed.

Found by an independent reviewer (a model), by reading.

## Cause

Compaction probed its next step with one read and copied it with another, which treated errors as zeros. It also gave up any step that failed in two sweeps in a row.

## Fix

The copying read reports its own errors, and the start of the log then stays. The sweep searches all rows for records in that step. If there is none, the unreadable bytes are
garbage and compaction continues. Otherwise it marks them as damaged, so other homes replace them, and tries again at the next sweep.

Never passing an unreadable block would let one bad sector in garbage stop all compaction.

## Cost

One scan of the index per sweep while such a block is at the start of the log. A record that stays unreadable and that nobody can replace stops compaction until the disk is replaced.

Tests: `compaction_keeps_an_unreadable_record_until_it_is_readable_or_replaced`. The unit test of the removed probe now checks that the step keeps the start of the log, and copies the record later.
