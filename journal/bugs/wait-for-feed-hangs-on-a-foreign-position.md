# `wait_for_feed` hung on a position from another restored copy

No row, rank 2. Status: fixed. Found by an independent tester (a model) of the clients.

A bot missed every command, because the bindings waited for the feed to pass the position before they checked it. They now check it first.
The example bot starts from 0 after that refusal, which its idempotency keys make harmless.

**Test.** The script `clients/wait_for_feed_hangs_on_a_foreign_position`.
