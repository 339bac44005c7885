# A full device refused the parent of an imported urgent reply

Rank 2. Status: fixed within one batch of an import.

Found by an independent tester (a model) of recorded histories. The reply stayed held until the file was imported again.

**Cause.** The events that may use the reserve were selected once, before the reply waited for its parent or an invitation had named its group.

**Fix.** The selection includes the dependencies in the batch, and is repeated after each commit. It costs one more pass over a refused batch.

**Left.** An import is a stream, so a parent in an earlier batch is gone. Keeping refused batches would need the disk space that is missing, or unbounded memory. The import fails visibly.

**Test.** `repro/history/full_device_does_not_show_an_imported_urgent_reply`.
