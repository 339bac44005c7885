# Recovery and reset missed groups that were joined from an invitation of 0.1.0

Row N51, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A phone that joined after the upgrade, or was lost before it, had no
entry in its user's recovery inbox. A reset then reported success, and the stolen phone read on.

## Cause

Grants of 0.1.0 wrote no entry. The migration wrote one only for the device's own user, in the groups that it had at that moment.

## Fix

At its migration, an admin's device writes an entry for every member (`engine/recovery.rs`). The migration to version 4 repeats this for
stores that have already left 0.1.0.

Writing an entry at each join was the first idea. It doubles the entries of every later grant, because no event shows the release of its
author, and it does nothing for a phone that is lost before its upgrade.

## Cost

One notice per member, group and admin device, once.

## What remains

A reset before any admin of the group, or the member's own device, has started the new release still misses that group. CHANGELOG.md says to repeat it.

Tests: `migrated_admin_records_the_group_for_a_member_that_has_never_joined` and tests/reproductions/operator/recovery_misses_group_joined_from_old_invitation.py.
