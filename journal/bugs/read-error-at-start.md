# A read error at the start dropped saved events from the index

Row N2, rank 1. Status: fixed.

Found by an independent tester (a model) of the relays. Reads failed for 2 s while the only holder started. It skipped its whole
log as if it were torn, and a member got 0 of 300 saved messages.

## Cause

Recovery replaced unreadable blocks with zeros and moved its checkpoint past them. No row referred to those events, so nothing looked again.

## Fix

Recovery writes a row for each window of 4 MiB in which a read failed (`store/unread.rs`). The holder reads those again with backoff, also after a
restart, and appends what the index lacks like a new event, so it is synced and offered. Compaction stops at such a window until it has been
unreadable for a whole retention period.

Refusing to start is simpler, but one bad sector would then make all other events of the last copy unobtainable.

## Cost

A permanently bad sector is read every ten minutes, and keeps `damaged_events` above 0 until the disk is replaced.

Test: `part_of_the_log_that_recovery_cannot_read_is_indexed_later`.
