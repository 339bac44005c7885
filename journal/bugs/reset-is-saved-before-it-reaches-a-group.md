# `unsaved` is 0 after a reset that has reached no group

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of sync. A recovered laptop reset, connected over 2G until `unsaved` was 0, and stopped. The stolen phone read on.

**Cause.** The count had the rotations of known groups, and nothing for the groups that unread inboxes and open invitations would show.

**Fix.** A revocation or reset counts as one unsaved event until the device's inbox, the sibling inbox, the recovery inbox and every invited group are synced, and no group that has the device lacks its log. The uploads that follow from those count by themselves.

**Cost.** `unsaved` reaches 0 a few round trips later.

**Tests.** `reset_is_unsaved_until_the_device_has_found_the_groups_of_its_user`; the script `sync/reset_is_reported_as_saved_before_it_reaches_a_group`.
