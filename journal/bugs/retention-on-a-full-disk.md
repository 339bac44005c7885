# Retention on a full disk stopped the relay at every start

Row N7, rank 1. Status: fixed.

Found by an independent tester (a model) of the relays. With no free block, `set-retention` made the relay exit, delete its intact index, and exit again at each start.

## Cause

Each sweep synced the index, and every error of fjall counted as damage. After a failed write fjall refuses all further ones, so handling the error is not enough.

## Fix

No write to the index begins with less than 16 MiB free. The rows stay in memory, where they are for the last commits anyway, and the log can rebuild them. The sweep waits, says so once, and
starts within a second of there being space. A write that fails on a full disk all the same no longer discards the index.

## What remains

A relay that is full by `min_free_bytes` or `max_stored_bytes` frees space by itself. One whose reserve another program has taken cannot, because compaction must copy keys before it deletes a file.
A reserve file would need some 80 MiB, and the other program would take those as soon as they were released. The runbook says to free 100 MiB.

Test: `sweep_waits_for_space_for_the_index_without_stopping_the_relay`; the script covers the real file system.
