# An edited draft was refused before a queued leave

Rank 2. Status: fixed.

Found by an independent tester (a model) of recorded histories. An offline member wrote, left and edited the message. The edit cancelled the draft, and the new send got 403.

**Cause.** Every send was refused while a leave was queued, before `excluded_user_ids` could move it ahead.

**Fix.** A send that names its own user there is exempt. It has no cost.

**Test.** `tests/reproductions/history/edited_draft_is_refused_before_a_queued_leave`.
