# After two index rebuilds, a reply was saved without the top of its thread

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A member held the reply for good.

The log keeps deleted events until their file is compacted. A rebuild indexed an expired answer whose question had been in an earlier file, and
a holder checks only the direct parent of a reply.

A reply whose parent is absent or incomplete is now indexed as incomplete, like a key event without wraps, so the sender must upload the thread. After
a recovery, the relay completes the replies whose parents came later in the log, and deletes the other ones if they have tombstones.
Deleting at each tombstone's record was rejected: compaction can move that behind a copy that a member has uploaded again.

Cost: one lookup per stored reply, and a pass over the messages of each affected topic at a rebuild.

Tests: `rebuilt_index_signs_for_no_reply_whose_thread_was_in_a_discarded_part_of_the_log`,
`rebuilt_index_signs_for_a_thread_whose_parent_follows_its_reply_in_the_log` and tests/reproductions/operator/rebuilt_indexes_save_a_reply_without_its_thread.py.
