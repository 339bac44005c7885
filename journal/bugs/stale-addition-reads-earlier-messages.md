# The joiner of a stale device reads messages from before its addition

Row K12, rank 2. Status: fixed. A ratification [restores nothing](../no-implicit-readmission.md).

**Found by** the random histories of the engine's tests.

**Cause.** An admin steps down and sends. Its stale sibling then adds a user, and the ratification restores the interval since the demotion.

**Fix.** The addition is [queued until the group is synced](grant-sealed-before-its-checks.md). It then fails visibly, because its user is no admin.

**Two histories have the same events if the grant is exported:** the sibling added the user before the demotion and the messages, and the file arrived late; or it did so afterwards. No event orders them, and the author chooses
its clock. Withholding the interval would lose the messages of the honest joiner in the first, whom an admin did add.

**After a self-demotion** there is a third outcome. The exporter [announces](newer-member-misses-a-stale-exclusion.md#announcements) its grant as unchecked, and no admin ratifies it. The joiner is dropped and told, and an admin
chooses between a readmission and an addition without the interval. A plain addition used to restore it too, because the demoted granter's own key counted as a live device's acceptance.

I applied the same rule to leaves, and `leave_from_a_stale_sibling_loses_nothing` failed: a stale leave then drops everyone whom its user had added by file. That case stays open. An independent tester (a model) of the fix showed
the same drop after a stale self-demotion (`membership/self_demotion_drops_a_saved_member`). An admin now rejects only a grant that it gets with or after the demotion, and without a confirmation.

I applied that narrower rule to leaves as well. The expected failure then passed, but `leave_from_a_stale_sibling_loses_nothing` still failed, with two honest joiners dropped.
Ratifying without the `Restore` was rejected on paper: those joiners would lack messages until an admin noticed.

**The fix** is that rejected option, with the missing part: the admin is prompted, the joiner is told, and messages wait for the ratification so that few are missed. The rule for self-demotions is gone.

**Tests.** `membership_faults/ratified_grants.rs`, `addition_by_a_stale_sibling_of_a_former_admin_gives_no_earlier_message`, and its exported variant in `mishaps/announcements.rs`, which also has the cases of a leave and a removal.
