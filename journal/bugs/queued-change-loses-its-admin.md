# A demotion or a restored leave overtakes changes that need the admin role

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** An admin renamed a group on a stopped device and demoted itself, and the rename failed at the sync. By reading, a restore
failed a queued addition and sealed the leave behind it, so that the addition could not be repeated.

**Cause.** The demotion checked only queued grants. The restore exempted every leave.

**Fix.** A queued rename, removal or demotion also refuses the own demotion. A restore fails the leave together with the other changes of
its group.

**Test.** In `mishaps/overlapping_calls.rs`: `admin_cannot_demote_itself_while_its_rename_or_removal_is_queued` and
`restore_fails_the_leave_behind_a_queued_addition`. `tests/reproductions/clients/queued_rename_fails_after_own_demotion`.

**Cost.** After an offline `remove-everywhere`, an admin has to sync before it steps down in a group that did not list that user.
