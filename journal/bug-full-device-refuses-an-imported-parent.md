# A full device refused the parent of an imported urgent reply

Rank 2. Status: fixed within one batch of an import.

Found by an independent tester (a model) of recorded histories. The reply stayed held until the file was imported again.

**Cause.** The events that may use the reserve were selected once, before the reply waited for its parent or an invitation had named its group.

**Fix.** The selection includes the dependencies in the batch, and is repeated after each commit. It costs one more pass over a refused batch.

That first put the whole thread into the commit of the control and urgent events. A tester (a model) of the fix showed that a thread of 2 MB then kept a removal out
(`history/long_thread_blocks_urgent_imports_on_a_full_device`). Those events are now committed before any ancestor.
That in turn dropped the parent of a reply that waits for its key, as a reviewer (a model) saw, so the selection now carries over (`full_store_keeps_the_parent_of_an_urgent_reply_whose_key_comes_later`).

**Left.** An import is a stream, so a parent in an earlier batch is gone. Keeping refused batches would need the disk space that is missing, or unbounded memory. The import fails visibly.

**Test.** `repro/history/full_device_does_not_show_an_imported_urgent_reply`.
