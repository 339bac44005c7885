# A full device refused the parent of an imported urgent reply

Rank 2. Status: fixed within 32 MiB of messages.

Found by an independent tester (a model) of recorded histories. The reply stayed held until the file was imported again.

**Cause.** The events that may use the reserve were selected once, before the reply waited for its parent or an invitation had named its group.

**Fix.** The selection includes the dependencies in the batch, and is repeated after each commit. It costs one more pass over a refused batch.

That first put the whole thread into the commit of the control and urgent events. A tester (a model) of the fix showed that a thread of 2 MB then kept a removal out
(`history/long_thread_blocks_urgent_imports_on_a_full_device`). Those events are now committed before any ancestor.
That in turn dropped the parent of a reply that waits for its key, as a reviewer (a model) saw, so the selection now carries over (`full_store_keeps_the_parent_of_an_urgent_reply_whose_key_comes_later`).

**A parent in an earlier batch** was gone, because an import is a stream. The importer now keeps the latest 32 MiB of refused messages in memory, and offers them again at the end, latest first.
An earlier parent would need the disk space that is missing, or unbounded memory; the import fails visibly. Tests: `imports::*` in the runtime tests, one of them an expected failure.

**A thread of over 3 MB** filled the reserve with held ancestors, so later urgent messages were refused (`history/long_thread_exhausts_the_reserve_of_a_full_device`, by another such tester).
Ancestors now stop at half of the reserve. That alone hid an urgent reply once urgent messages had used that half (`history/half_used_reserve_hides_an_urgent_reply`), so the eight nearest ancestors
count like their reply. A reply to a longer thread then waits for space. Test: `thread_of_an_urgent_reply_leaves_half_of_the_reserve_for_urgent_messages`.

**Test.** `tests/reproductions/history/full_device_does_not_show_an_imported_urgent_reply`.
