# After a second restore, `export --after` omitted new messages

A new find, rank 2; a remainder of N32. Status: fixed.

Found by an independent tester (a model) of the operator's tools: `operator/second_restore_reuses_export_sequences`.

**Cause.** Only the wall clock separated two stores that were restored from one backup, and a sequence beyond the end of the feed was accepted.

**Fix** (`backup/copies.rs`). A restore skips 2^32 sequences for its original, and then a random number below 2^44, which it records. The feed and exports
refuse an `after` in such a range or beyond the end. That also catches a return to the original, and a rollback in place until the feed has passed the sequence again.

**Cost.** A reader that has followed one restored copy starts from 0 on another. Two copies with ten million entries each overlap about once in a million.

**Tests.** `restores::sequence_of_another_restored_store_is_refused`. `api::` expected an empty page beyond the end, and now expects the error.
