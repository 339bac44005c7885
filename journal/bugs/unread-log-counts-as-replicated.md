# Unreadable events counted as copied

Row new, rank 1. Status: fixed.

Found by an independent tester (a model) of the fixes for completeness and read errors. The only holder of 400 messages started with a temporary read error. All relays were ready with `0 under-replicated`,
and replacing that disk lost 115 messages. With an error on a running holder, the new disks were ready with 8 of 1,210 events.

## Cause

An unread part of the log is in no digest, so nothing differed. And I had decided that a pull which the peer cannot fully serve counts as copied, so that one bad sector would not block readiness forever. That
put the operator's convenience before the meaning of `ready`.

## Fix

A relay with a damaged event or an unread part is not ready, and with the latter all its partitions count as under-replicated. A topic whose pull has failed stays pending in the peer's report while the sender has a damaged event in it.

## Cost

If the last copy of an event is unreadable for good, its relay and the homes that lack it stay not ready until the disk is replaced or a member uploads the event.

Tests: the assertions on readiness in `part_of_the_log_that_recovery_cannot_read_is_indexed_later` and `unreadable_record_hides_no_other_and_returns_when_it_is_readable`.
