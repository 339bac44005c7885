# A restore repeats an old `remove-everywhere`

No row, rank 2. Status: open, not attempted.

**Found by** an independent tester (a model) of queued grants and restores.

**How it showed.** An admin ran `remove-everywhere` offline and made a backup. A later restore removed that user from a group that was created after the backup.

**Cause.** The fix of N114 keeps the call in `queued_removals` until each group has synced, and `record_restore` keeps those rows.

**Why the obvious fix is not applied.** Deleting the rows drops an accepted removal if the original was lost before it connected, and the target then reads on. An unwanted removal is at least visible. The restored store should fail these rows visibly, as it does queued grants.

**Test.** `repro/membership/restore_repeats_an_old_remove_everywhere` is expected to fail.
