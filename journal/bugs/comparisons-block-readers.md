# One client's comparisons blocked catch-up on all relays

Row N13, rank 2. Status: fixed.

Found by an independent tester (a model) of the relays. Sixty comparisons of 256 equal ranges kept all four readers busy for over 45 s.

## Cause

Each range scanned half of an epoch. All jobs shared one FIFO queue, and one credential could also fill the memory that is reserved for answers.

## Fix

- A comparison scans each epoch once. Further ranges that overlap it count as diverged, which is always a correct answer.
- That alone fails against a longer epoch, so the query names its credential, credentials take turns at the readers, and none uses more than three (`runtime/read_queue.rs`).
- The last quarter of the shard's and the holder's memory for answers is only for credentials that use under a 32nd (`shares.rs`).

A limit on the rows per query was rejected: listing the middle of a long epoch is legitimate.

## Cost

Eight bytes per forwarded query. Devices that all share one credential get three readers and 48 MiB instead of four and 64 MiB.

Tests: `comparison_scans_an_epoch_for_only_one_of_its_ranges`, `requester_with_many_long_reads_leaves_a_reader_to_the_others`, `unread_answers_of_one_credential_leave_memory_for_the_queries_of_another`.
