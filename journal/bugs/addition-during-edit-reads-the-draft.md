# A user who is added during Edit reads the draft

No row (another way to N91), rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. Dana, added while a draft was in the composer, read it,
although the composer said that she could not.

**Cause.** `excluded_user_ids` was computed once, at Edit.

**Fix.** Edit records the members and queued additions in `edited_drafts`. Any user who appears later, whichever admin
adds them, is in the composition's `excluded_user_ids`, and a send excludes them even if its request does not. The send
goes ahead of a queued addition, and is refused after a sealed one until the user removes the restriction.

**Rejected and left.** Extending the list where an addition is queued would miss other admins' additions. Emptying the
composer ends the edit.

**Cost.** One table. An addition changes the version of a composition that has an edited draft.

**Tests.** Two tests `compositions::edited_draft_*_during_the_edit`; `tests/reproductions/web/addition_during_edit_reads_the_draft`.
