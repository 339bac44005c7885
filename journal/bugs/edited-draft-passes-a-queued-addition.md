# An edited draft moves behind a queued addition

Row N91, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. Carlos read "Do not give Carlos the depot key" after its
author had corrected a typo.

**Cause.** Edit deletes the operation, and the correction was queued last.

**Fix.** Edit records in the composition's `excluded_user_ids` whom the draft preceded. A send with that field goes
ahead of their queued additions: the later drafts and changes are renumbered. If one of them was added during the edit,
the send is refused until the user removes the composer's card. The same holds for a queued leave.

**Rejected and left.** Holding the addition until the composer is empty would block later sends without bound. Reusing
the freed position fits only one message. Moving the addition to the end would hide later drafts from the joiner. I
guessed that SQLite's reuse of the highest position was a second bug, and landed a trigger for it;
`lower_queued_changes` already did that, and mine is gone. An edited draft still moves behind other drafts.

**Cost.** One nullable column.

**Tests.** Two tests `compositions::edited_draft_*`, "a new member does not read an edited draft that preceded it";
`tests/reproductions/web/edit_moves_draft_past_queued_addition`.
