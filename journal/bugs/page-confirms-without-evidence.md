# The page says "Saved" or "Up to date" without evidence

Row N93, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. A restored device labeled its imported message Saved, and a
paused device stayed "Connected, Up to date".

**Cause.** Saved was inferred from the absence of an unsaved operation, and the status changed only when a request
failed.

**Fix.** A message has `operation_id`, and has no label without one. A refresh without progress for 6 s shows "Hoska is
not responding". Reads, saves and sends time out after 30 s, so a dead connection blocks nothing for good.

**Rejected and left.** A field `is_saved` would go stale, because a receipt makes no feed entry. `unsaved_imports` does
not cover a message that came from one relay.

**Cost.** An index on `operations.event_id`: one more insert per sealed message, and one lookup per own message that is
read (not measured).

**Tests.** `status::own_message_that_a_restored_store_receives_has_no_operation`, two tests in `interruptions.test.js`;
`tests/reproductions/web/restored_device_*` and `stalled_device_*`.
