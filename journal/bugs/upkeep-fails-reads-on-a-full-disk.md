# Every read failed on a full disk

Rank 1, a regression. Status: fixed.

The simulator found it in 5 of 14,000 seeds: after a reset on a full disk, `get_status` and `list_messages` failed.

**Cause.** Each transaction ends with upkeep that follows from the stored state, such as saving operations and ending the delivery of an exclusion. That made reads write.
Reading a file also wrote its row of `shown_drafts` back.

**Fix.** If the operation itself has written nothing, its value is returned although the upkeep fails. The next transaction repeats the upkeep. A failed fsync still stops the device.

**Cost.** While the disk stays full, each read repeats the attempt and reloads the groups that it needs.

**Tests.** The simulator's `regressions/upkeep-fails-reads-on-a-full-disk-*.jsonl`.
