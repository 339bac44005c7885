# A restore repeated an old `remove-everywhere`

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model) of queued grants and restores.

**How it showed.** An admin ran `remove-everywhere` offline and made a backup. A later restore removed that user from a group that was created after the backup.

**Cause.** The fix of N114 keeps the call in `queued_removals` until each group has synced, and `record_restore` kept those rows.

**Fix.** A restore marks their users. The rows still follow the syncs, but where a group has the user they leave a failed removal in `queued_changes`, which raises a warning.

**Rejected.** Deleting the rows drops an accepted removal silently if the original was lost before it connected, and the target then reads on.

**Cost.** After such a restore, the target reads those groups until the admin repeats the call.

**Tests.** `restores::restored_removal_from_all_groups_fails_visibly`, and the script `membership/restore_repeats_an_old_remove_everywhere`.
