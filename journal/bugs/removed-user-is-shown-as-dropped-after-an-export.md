# A removed user is shown as dropped after an export

Rank 2. Status: fixed. `f0017b5` has it too.

An independent tester (a model) of recorded histories found it with seed 73105. A phone removes a user and is then revoked. An offline admin
learns only of the revocation, and exports. The removed user stays `dropped`, with queued sends.

Cause, from reading: the user can open only the stale event that carries the revocation, so its removal is void in its view. Members have the
ratification first and never see it dropped, so `report_removals`, which covers only `tracked_dropped_users`, sends nothing.

**Fix.** Admins also report, once, each removal that has an objection and stands by a ratification. That costs one notice per admin and device of the target.

Test: `removed_user_is_told_although_it_opens_only_a_late_objection_to_its_removal`. Script: `history/removed_user_is_shown_as_dropped`, which failed in two of two runs.
