# A file whose upload began before the upgrade was saved without its first chunks

No row, rank 1. Status: fixed. Found by an independent tester (a model) of the operator's tools.

**How it showed.** A sender stopped halfway through a file, and returned upgraded after the retention period. The file became `saved`, and nobody could download it.

**Cause.** Earlier releases delete a chunk's upload at its second receipt, so the rule for `saved` saw only the remaining chunks.

**Fix.** The first opening after the migration queues every event of each unsaved file again. A chunk that the device has deleted or damaged since its receipts is skipped.

**Cost.** Those files are uploaded once more.

**Tests.** `saving::migrated_file_uploads_the_chunks_whose_receipts_were_not_kept`, and the script `operator/upgraded_file_is_saved_without_its_first_chunks`, which needs an earlier release.
