# Restored drafts race with joins, removals and leaves

Row: three new bugs, ranks 1 and 2. Status: not reached.

**Found by** an independent tester (a model) who tried to break the fix of N109.

**How it showed.** A cancelled draft was sent although the original had since sent to a new group. A draft stayed queued
after a removal from another group. A leave overtook a restored draft, which failed.

**Cause.** `review_restored_drafts` waits only for groups that are live, and for one that is never confirmed.
`has_outbox_entries` and `queue_change` ignore restored drafts.

**Tests.** `repro/followup/cancelled_draft_is_sent_*`, `restored_draft_stays_queued_*` and `leave_overtakes_*`.
