# One failed read blocked all writes until a restart

Row N37, rank 1. Status: fixed.

Found by an independent tester (a model) of the device, with one injected EIO.

After live messages the SQLite transaction stays open. A read error in it makes SQLite refuse every write until the outer
transaction ends, and the engine rolled back only the savepoint. Now any SQLite error rolls the outer transaction back, and the next
operation replays the redo log, at most 256 events.

Test: `store_faults::failed_read_after_a_live_message_blocks_no_later_write`.
