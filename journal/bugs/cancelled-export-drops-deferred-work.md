# A cancelled export drops work that waits for a sync

Rank 1. Status: fixed. It was a regression of [the sync before an export](cut-off-sender-seals-for-a-removed-member.md).

**Found by** an independent tester (a model) of that change.

**How it showed.** A client disconnected while its export waited for relays. After the uplink had returned, a pending `remove-everywhere` was not made, so its target read on.

**Cause.** The preparation of an export took each group off the list of work, and only the export's start loaded that list again. The new wait lay between them.

**Fix.** No call leaves the list incomplete. The preparation only seals outboxes and keeps their groups listed, and the start restores the list after an error too.
The 12 s now apply to each group, because exports of many groups failed on slow links.

**Tests.** `export_that_ends_after_its_preparation_keeps_the_work_for_a_sync`, and `tests/reproductions/history/cancelled_export_drops_deferred_work`.
