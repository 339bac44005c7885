# A file whose upload resumed after the retention period was `saved` without its first chunks

A new find, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools: `operator/resumed_file_is_saved_without_its_expired_chunks`.

**Cause.** The receipts of an unsaved operation counted whatever their age.

**Fix** (`store/saving.rs`). A tombstone discards the receipts of the upload that it names. Tombstones are part of a confirmed history, so without one, and with retention,
receipts from before the last start or older than a day are discarded too, when they would make the operation saved.

An age alone would trust the device's clock. Discarding at every start would keep a large file on a slow link from ever finishing.

**Cost.** With retention, the earlier chunks are uploaded again if the rest finishes before the group's history is confirmed.

**Tests.** `saving::chunk_that_relays_have_deleted_*` and `saving::receipts_from_before_a_restart_*`.
